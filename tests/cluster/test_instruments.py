"""The measuring commands themselves: a check that cannot fail is worth nothing."""

import json
import select
import socket
import time
import urllib.parse
import xml.etree.ElementTree
from concurrent.futures import ThreadPoolExecutor

from harness import ClusterTest, request, wait_until
from marks import quiet

LIGHT = ("--rate=200", "--warmup=0", "--quiet")


class Instruments(ClusterTest):
    SHARED = {"hosts": 6}

    def test_benches_that_start_together_merge_and_their_saved_records_are_clean(self):
        cluster = self.cluster
        cluster.run("audit", "--start")
        start = cluster.folder / "together"
        together = ("bench", *LIGHT, "--guests=1", "--duration=1s", f"--start-file={start}")
        with ThreadPoolExecutor() as pool:
            benches = [pool.submit(cluster.report, *together, f"--name={name}")
                       for name in ("left", "right")]
            wait_until("both guests are called", lambda: {"left-1", "right-1"} <= {
                guest["name"] for guest in cluster.status()["guests"] if guest["replies"]})
            start.write_text(f"{time.time() + 4}\n")
        reports = [bench.result() for bench in benches]
        files = [cluster.folder / f"{number}.json" for number in range(2)]
        for file, report in zip(files, reports):
            file.write_text(json.dumps(report))
        merged = cluster.report("bench", "--merge", ",".join(map(str, files)))
        self.assertEqual(merged["counts"]["replies"], sum(r["counts"]["replies"] for r in reports))

        live = cluster.report("audit", "--save", cluster.folder / "saved")
        self.assertEqual(cluster.report("audit", *(cluster.folder / "saved").iterdir()), live)

    def test_bench_waits_for_its_start_file_and_refuses_one_without_a_time(self):
        file = self.cluster.folder / "start"
        words = ("bench", *LIGHT, "--name=waits", "--guests=1", "--duration=1s", "--deployers=1",
                 f"--start-file={file}")
        with ThreadPoolExecutor() as pool:
            bench = pool.submit(self.cluster.report, *words)
            wait_until("its guest is called", lambda: any(
                guest["name"] == "waits-1" and guest["replies"]
                for guest in self.cluster.status()["guests"]))
            start = time.time() + 4
            file.write_text(f"{start}\n")
        self.assertGreater(time.time(), start + 1)
        self.assertGreater(bench.result()["observed"]["guests"][0]["longest_gap_ms"], 0)
        file.write_text("soon\n")
        self.assertRefused(self.cluster.run(*words, check=False), "must hold a Unix time")
        self.assertRefused(self.cluster.run(*words[:-1], "--start-at=1", check=False),
                           "--start-at passed before the guests were ready")

    def test_the_status_of_gateways_leaves_out_hosts_and_guests(self):
        self.deploy("unlisted")
        self.assertEqual([node["url"] for node in self.cluster.report("status", "--gateways")],
                         [node["url"] for node in self.cluster.status()["gateways"]])
        short = self.cluster.admin(self.cluster.leader(), "GET", "/v1/status?only=gateways").json
        self.assertEqual((short["hosts"], short["guests"]), ([], []))
        self.assertProblem(self.cluster.admin(self.cluster.leader(), "GET", "/v1/status?x"), 400)

    def test_bench_fails_when_its_guest_takes_a_request_that_it_did_not_send(self):
        url = self.deploy("shared", "payments", "--env=ACCOUNTS=10")
        with ThreadPoolExecutor() as pool:
            bench = pool.submit(self.cluster.run, "bench", *LIGHT, "--use=shared", "--duration=1s",
                                "--env=ACCOUNTS=10", check=False)
            wait_until("the bench ends", lambda: request("GET", url + "/total") and bench.done())
        self.assertRefused(bench.result(), "no request accounts for seq")

    def test_bench_deals_guests_to_tenants_and_is_correct_on_new_connections(self):
        for name, protocol in (("one", []), ("two", ["--http2"])):
            report = self.cluster.report("bench", *LIGHT, f"--name={name}", "--guests=2", "--keep",
                                         "--guests-per-tenant=1", "--new-connections=0.5",
                                         "--duration=500ms", *protocol)
            self.assertTrue(report["correct"])
            for number in (1, 2):
                self.assertRegex(self.cluster.guest(f"{name}-{number}")["tenant"], f"{name}-t[12]")
                self.cluster.run("stop", f"{name}-{number}", "--yes")

    def test_an_audit_of_a_sample_checks_those_guests_in_full_and_no_others(self):
        self.cluster.run("audit", "--start", "--one-in=2")
        self.cluster.run("bench", *LIGHT, "--guests=2", "--duration=1s")
        report = self.cluster.report("audit")
        self.assertEqual(report["guests"], 1)
        self.assertGreater(report["findings"][0]["checked"], 0)

    def test_a_guest_that_keeps_no_schedule_is_never_late(self):
        url = self.deploy("single", "probe", "--timing=none")
        for _ in range(20):
            request("GET", url + "/")
        wait_until("they are counted", lambda: self.cluster.guest("single")["replies"] == 20)
        guest = self.cluster.guest("single")
        self.assertEqual((guest["late_medians"], guest["missed_ticks"]), (0, 0))

    def test_an_audit_of_nothing_is_no_pass(self):
        self.cluster.run("audit", "--start")
        self.assertRefused(self.cluster.run("audit", check=False), "nothing was recorded")

    @quiet
    def test_a_paused_host_moves_the_clock_of_one_copy_far_more_than_that_of_three(self):
        out = self.cluster.folder / "leak"
        # So few symbols may fail a control, so the figures are judged and not the exit status.
        # Each pause is far longer than the machine's own, which the figures cannot tell from it.
        done = self.cluster.run("leak", "--senders=pause-1s", "--release=second-copy", "--json",
                                "--symbols=20", "--rate=300", "--load=60", "--out", out, check=False)
        report = json.loads(done.stdout)
        self.assertEqual(report["failures"], [])
        distance = {trial["variant"]: trial["channels"][0]["ks"]["value"]
                    for trial in report["trials"] if trial["sender"] == "pause-1s"}
        self.assertGreater(distance["none"], 0.5)
        self.assertLess(distance["second-copy"], distance["none"] / 2)
        xml.etree.ElementTree.parse(out / "channel-a.svg")


class GuestsAsSenders(ClusterTest):
    @quiet
    def test_a_second_guest_and_a_steered_receiver_are_read_on_every_channel(self):
        cluster = self.start(hosts=6, gateways=2)
        # The first three parts are the controls. So short a trial bounds nothing.
        done = cluster.run("leak", "--senders=second-guest", "--release=scheduled", "--parts=4",
                           "--part=4", "--duration=3s", "--json",
                           "--out", cluster.folder / "leak", check=False)
        report = json.loads(done.stdout)
        self.assertEqual(report["failures"], [])
        [trial] = report["trials"]
        for channel in trial["channels"]:
            self.assertGreater(channel["events"], 0, channel["name"])
        self.assertLess(trial["missed_symbols"], trial["ones"])
        self.assertEqual(cluster.status()["guests"], [])


class SmallestCluster(ClusterTest):
    def test_the_bench_deploys_no_more_guests_than_three_hosts_can_take(self):
        self.assertTrue(self.start(hosts=3).report("bench", *LIGHT, "--duration=1s")["correct"])


class DestroyedNodes(ClusterTest):
    def silent_port_of(self, node):
        """It takes connections and never answers, so that only a timeout ends them."""
        url = urllib.parse.urlsplit(self.cluster.nodes[node]["admin_url"])
        return self.enterContext(socket.create_server((url.hostname, url.port)))

    def test_the_audit_asks_them_all_before_it_gives_up_on_any(self):
        cluster = self.start(hosts=15)
        self.start_load(["h1,h2,h3"])
        destroyed = [f"h{number}" for number in range(4, 16)]
        cluster.kill(*destroyed)
        wait_until("they are down", lambda: len(destroyed) == sum(
            host["state"] == "down" for host in cluster.status()["hosts"]))
        ports = [self.silent_port_of(host) for host in destroyed]
        with ThreadPoolExecutor() as pool:
            audit = pool.submit(self.load.finish)
            try:
                wait_until("all are asked", lambda: len(select.select(ports, [], [], 0)[0]) == len(ports))
                hangups = select.poll()
                for port in ports:
                    hangups.register(self.enterContext(port.accept()[0]), select.POLLRDHUP)
                self.assertEqual(hangups.poll(0), [])
            finally:
                for port in ports:
                    port.close()
        self.assertEqual(audit.result()[1]["guests"], 1)
