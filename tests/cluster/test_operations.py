"""What an operator does to a cluster that is serving."""

import json
import signal
import subprocess

from harness import PIPELINED, TERCET, ClusterTest, check_placement, request, wait_until, wasm
from marks import quiet


class UnderLoad(ClusterTest):
    @quiet
    def test_a_drained_host_gives_up_its_replicas_and_takes_none_until_undone(self):
        cluster = self.start(hosts=8)
        self.start_load(["h1,h2,h3", "h1,h4,h5"], rate=300)
        cluster.run("drain", "h1")
        self.assertEqual(cluster.status()["hosts"][0]["state"], "drained")
        on_h1 = ("deploy", "extra", wasm("probe"), "--on=h1,h2,h4")
        self.assertRefused(cluster.run(*on_h1, check=False), "h1")
        cluster.run("drain", "h1", "--undo")
        self.assertEqual(cluster.status()["hosts"][0]["state"], "up")
        self.verify(max_pause="2s")

    def test_a_rolling_restart_of_every_node_loses_no_request(self):
        cluster = self.start(hosts=5, gateways=2, controllers=2, etcd_members=3)
        self.start_load(["h1,h2,h3"], rate=300)
        for node in [*cluster.ids("e"), *cluster.nodes]:
            if node in cluster.ids("h"):
                cluster.run("drain", node)
            cluster.kill(node, how=signal.SIGTERM)
            if node in cluster.nodes:
                last_line = (cluster.folder / "logs" / f"{node}.log").read_text().splitlines()[-1]
                self.assertEqual(json.loads(last_line)["message"], "stopped")
            cluster.up()
            if node in cluster.ids("h"):
                cluster.run("drain", node, "--undo")
            self.load.await_replies(count=30)
        self.verify()

    def test_new_hosts_and_gateways_take_over_from_old_ones(self):
        cluster = self.start(hosts=3)
        self.start_load(["h1,h2,h3"], rate=300)
        cluster.up(hosts=4, gateways=2)
        cluster.run("move", "load-1", "g2")
        cluster.run("drain", "h1")
        cluster.kill("h1", "g1", how=signal.SIGTERM)
        for node in ("h1", "g1"):
            wait_until(f"{node} is forgotten",
                       lambda: cluster.run("forget", node, check=False).returncode == 0)
        self.assertEqual([host["id"] for host in cluster.status()["hosts"]], ["h2", "h3", "h4"])
        self.load.await_replies(["g2"])
        self.verify()


class Churn(ClusterTest):
    def test_guests_come_and_go_while_hosts_die_and_nothing_is_left_behind(self):
        cluster = self.start(hosts=21, gateways=2, machines=7)
        bench = subprocess.Popen(
            [TERCET, "bench", "--cluster", cluster.file, "--guests=24", "--rate=240",
             "--spread=even", "--churn=200", "--duration=12s", "--audit", "--quiet", "--json",
             *PIPELINED],
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self.addCleanup(bench.kill)
        victims = {30: "h1", 42: "h9", 54: "h17"}  # By how many guests have been started.

        def watch():
            status = cluster.status()
            check_placement(status)
            machines = {host["id"]: host["machine"] for host in status["hosts"]}
            for guest in status["guests"]:
                # A learner stands in for a vacated seat, which is not listed.
                seats = [seat["host"] for seat in guest["replicas"][:3]]
                self.assertEqual(len({machines[seat] for seat in seats}), 3, guest)
            started = max((guest["id"] for guest in status["guests"]), default=0)
            if victims and started >= min(victims):
                cluster.up()
                cluster.kill(victims.pop(min(victims)))
            return len(victims) == 0 and started >= 60 or bench.poll() is not None

        wait_until("the churn is nearly over", watch, patience=180)
        report, errors = bench.communicate(timeout=180)
        self.assertEqual(bench.returncode, 0, errors)
        self.assertEqual(victims, {})
        self.assertEqual(json.loads(report)["observed"]["failed_starts"], 0)

        cluster.up()
        self.assertEqual(cluster.status()["guests"], [])
        wait_until("every replica is gone", lambda: not any(
            cluster.metrics(host)["tercet_host_replicas"] for host in cluster.ids("h")))
        wait_until("every snapshot is gone",
                   lambda: not list(cluster.folder.glob("hosts/*/snapshot*")))


class OnASlowNetwork(ClusterTest):
    def test_guests_have_the_timing_of_their_cluster_unless_given_their_own(self):
        cluster = self.start(hosts=6, tick="17ms", delay="34ms", grace="38ms")
        for name, tick_ms, flags in (("usual", 17, ["--release=scheduled"]),
                                     ("own", 19, ["--tick=19ms", "--delay=19ms"])):
            url = cluster.deploy(name, "probe", *flags)
            for _ in range(5):
                request("GET", url + "/")
            decisions = cluster.admin("c1", "GET", f"/v1/guests/{name}/decisions").json
            self.assertEqual({one["anchor_ns"] % (tick_ms * 10**6) for one in decisions}, {0})

    def test_a_cluster_holds_outputs_for_no_longer_than_it_was_told(self):
        cluster = self.start(hosts=3, tick="200ms", delay="100ms", deadline="210ms", grace="400ms")
        url = cluster.deploy("held", "probe", "--release=scheduled")

        def ticks_between_requests():
            first, second = (request("GET", url + "/").json["now_ns"] for _ in range(2))
            return round((second - first) / 200e6)

        # A reply leaves 310 ms after its sealing, plus at most 70 for the guest's place in the tick.
        wait_until("the next request is sealed on the second", lambda: ticks_between_requests() == 2)
