"""Controllers and etcd fail under verified load. Guests serve on, and repairs resume."""

import concurrent.futures
import contextlib
import pathlib
import re
import signal
import subprocess
import threading
import time

import faults
from etcd_peers import EtcdPeers
from harness import TERCET, ClusterTest, request, wait_until


class ControlFails(ClusterTest):
    def start_loaded(self, **flags):
        self.start(hosts=7, **flags)
        self.start_load(["h1,h2,h3", "h1,h4,h5"], rate=300)

    def replace_a_host(self):
        host = self.cluster.seats("load-1")[0]
        with faults.killed(self.cluster, host):
            wait_until(f"{host} is replaced", lambda: host not in self.cluster.seats("load-1"))
            self.load.await_replies()

    def test_another_controller_takes_over_from_one_that_is_killed_paused_or_cut_off(self):
        self.start_loaded(controllers=2)
        for fault in (faults.killed, faults.paused, faults.cut_off):
            leader = self.cluster.leader()
            with fault(self.cluster, leader):
                wait_until("another leads", lambda: self.cluster.leader() != leader)
                self.replace_a_host()
        self.verify()

    def test_another_controller_takes_over_from_one_that_hears_and_is_not_heard(self):
        self.start_loaded(controllers=2)
        leader = self.cluster.leader()
        with faults.injected(self.cluster, [leader], cut_out=True):
            wait_until("another leads", lambda: self.cluster.leader() != leader)
            self.replace_a_host()
        self.verify()

    def test_a_stop_denies_no_guest_while_etcd_may_still_list_it(self):
        cluster = self.start(hosts=3)
        with faults.killed(cluster, "e1"):
            wait_until("the leader gives up on etcd", lambda: "etcd does not answer" in cluster.run(
                "drain", "h1", "--undo", check=False).stderr)
            self.assertRefused(cluster.run("stop", "shop", "--yes", check=False), "etcd does not answer")

    def test_guests_serve_on_without_a_controller_and_without_etcd(self):
        self.start_loaded()
        for fault in (faults.killed(self.cluster, "c1"), faults.killed(self.cluster, "e1"),
                      faults.paused(self.cluster, "e1"), faults.etcd_cut_off(self.cluster)):
            with fault:
                # Long enough, at this rate, for every timeout on etcd and the leader to pass.
                self.load.await_replies(count=300)
        self.replace_a_host()
        self.verify()

    def test_a_guest_serves_on_if_etcd_does_not_commit_its_move(self):
        cluster = self.start(hosts=3, gateways=2)
        url = cluster.deploy("shop", "payments", "--gateway", "g1").rstrip("/") + "/total"
        with faults.paused(cluster, "e1"):
            # The leader has not yet noticed, and has the gateway hold the guest's requests back.
            with contextlib.suppress(subprocess.TimeoutExpired):
                subprocess.run([TERCET, "move", "shop", "g2", "--cluster", cluster.file],
                               capture_output=True, check=False, timeout=1)
            for _ in range(20):
                self.assertEqual(request("GET", url).status, 200)
        self.assertEqual(cluster.insist("shop", "GET", "/total").status, 200)

    def test_a_move_that_etcd_commits_late_fails_no_request(self):
        cluster = self.start(hosts=3, gateways=2)
        url = cluster.deploy("shop", "payments", "--gateway", "g1").rstrip("/") + "/total"
        statuses, has_moved = [], threading.Event()

        def ask():
            while not has_moved.is_set():
                statuses.append(request("GET", url).status)

        def await_answers():
            enough = len(statuses) + 100
            wait_until("the guest answers", lambda: len(statuses) > enough)

        with concurrent.futures.ThreadPoolExecutor(5) as clients:
            asking = [clients.submit(ask) for _ in range(4)]
            try:
                with faults.paused(cluster, "e1"):
                    moving = clients.submit(cluster.run, "move", "shop", "g2", check=False)
                    await_answers()
                    await_answers()
                moving.result()
                # The leader may have given up on etcd before it wrote the move.
                wait_until("it has moved",
                           lambda: cluster.run("move", "shop", "g2", check=False).returncode == 0)
                await_answers()
            finally:
                has_moved.set()
        for each in asking:
            each.result()
        self.assertEqual(set(statuses), {200})

    def test_a_host_that_dies_while_etcd_is_away_is_replaced_when_it_is_back(self):
        self.start_loaded()
        with faults.paused(self.cluster, "e1"):
            self.cluster.kill("h1")
            wait_until("delivery pauses", lambda: self.cluster.metrics("g1").get(
                'tercet_guest_state{guest="load-1",state="paused"}'))
        self.load.await_replies()
        self.verify()

    def test_up_returns_only_once_the_leader_can_write_to_the_etcd_that_it_has_started(self):
        cluster = self.start(hosts=3)
        with faults.killed(cluster, "e1"):
            wait_until("the leader gives up on etcd", lambda: "etcd does not answer" in cluster.run(
                "drain", "h1", "--undo", check=False).stderr)
        cluster.deploy("shop")

    def test_a_drain_is_not_over_until_etcd_has_committed_its_swap(self):
        cluster = self.start(hosts=4)
        cluster.deploy("shop", "payments", "--on=h1,h2,h3")
        cluster.await_whole()
        cluster.run("inject", "h4", "--disk-delay=60ms")
        log = cluster.folder / "logs/c1.log"
        with concurrent.futures.ThreadPoolExecutor() as pool:
            drain = pool.submit(cluster.run, "drain", "h1", "--wait=5s", check=False)
            while "building a replica" not in log.read_text() and not drain.done():
                time.sleep(0.002)
            time.sleep(0.05)  # The order for the learner is committed, and the learner is not yet ready.
            with faults.paused(cluster, "e1"):
                if drain.result().returncode == 0:
                    cluster.kill("h1", how=signal.SIGTERM)
                self.assertEqual(cluster.insist("shop", "GET", "/balance/1").status, 200)

    def test_a_command_says_that_etcd_is_full(self):
        cluster = self.start(hosts=3, no_tls=True)
        etcd = self.flags_of_etcd()["advertise-client-urls"] + "/v3/maintenance/"
        member = request("POST", etcd + "status", {}).json["header"]["member_id"]
        alarm = {"memberID": member, "alarm": "NOSPACE"}
        request("POST", etcd + "alarm", alarm | {"action": "ACTIVATE"})
        self.assertRefused(cluster.run("drain", "h1", "--undo", check=False), "space exceeded")
        self.assertRefused(cluster.run("drain", "h1", "--undo", check=False), "space exceeded")
        request("POST", etcd + "alarm", alarm | {"action": "DEACTIVATE"})
        wait_until("it can write", lambda: cluster.run("drain", "h1", "--undo", check=False).returncode == 0)

    def test_operators_are_told_to_run_etcd_as_these_tests_do(self):
        self.start(hosts=3)
        manual = (pathlib.Path(__file__).parents[2] / "docs/cluster.md").read_text()
        command = re.search(r"etcd --name.*?```", manual, re.S)[0]
        flags = self.flags_of_etcd()
        for name in ("auto-compaction-retention", "snapshot-count", "heartbeat-interval", "election-timeout"):
            self.assertIn(f"--{name} {flags[name]} ", command)

    def flags_of_etcd(self):
        line = pathlib.Path(f"/proc/{self.cluster.pid('e1')}/cmdline").read_text()
        return dict(re.findall(r"--([a-z-]+)=([^\0]*)", line))

    def test_a_host_or_gateway_that_restarts_serves_nothing_until_etcd_is_back(self):
        cluster = self.start(hosts=3)  # None is spare, so the guest needs the one that restarts.
        self.start_load(["h1,h2,h3"], rate=300)

        def metrics_once_asked(node, counter, times):
            wait_until(f"{node} has been asked", lambda: cluster.metrics(node)[counter] >= times)
            return cluster.metrics(node)

        with faults.restarted_without_etcd(cluster, "h1"):
            host = metrics_once_asked("h1", "tercet_host_frames_received_total", 5)
            self.assertEqual((host["tercet_ready"], host["tercet_host_replicas"]), (0, 0))
            self.assertIn('tercet_guest_state{guest="load-1",state="paused"}', cluster.metrics("g1"))
        self.load.await_replies()

        with faults.restarted_without_etcd(cluster, "g1"):
            gateway = metrics_once_asked("g1", "tercet_gateway_http_requests_total", 300)
            self.assertEqual((gateway["tercet_ready"], gateway["tercet_gateway_frames_sent_total"]),
                             (0, 0))
            self.assertProblem(request("GET", cluster.nodes["g1"]["url"] + "/g/load-1/total"), 503)
        self.verify()

    def test_repairs_go_on_without_any_one_member_of_etcd(self):
        self.start_loaded(etcd_members=3)
        for fault, member in ((faults.killed, "e1"), (faults.paused, "e2"), (faults.killed, "e3")):
            with fault(self.cluster, member):
                self.replace_a_host()
        self.verify()

    def test_repairs_go_on_while_nodes_still_reach_a_leader_of_etcd_that_its_peers_do_not(self):
        self.start(hosts=7, gateways=2, controllers=2, etcd_members=3)
        peers = EtcdPeers(self.cluster)
        self.addCleanup(peers.close)
        self.start_load(["h1,h2,h3", "h1,h4,h5"], rate=300)
        # Each in turn, so as to meet whichever member the nodes are using.
        for member in peers.places:
            peers.make_leader(member)
            with peers.cut_off(member):
                self.replace_a_host()
                with faults.killed(self.cluster, self.cluster.guest("load-1")["gateway"]):
                    self.load.await_replies(set(self.cluster.ids("g")) - self.cluster.ended)
                peers.leader_among(set(peers.places) - {member})
                self.assertFalse(peers.leads(member))
        self.verify()
