"""A guest that is too large to be copied within a pause has four seats. The status calls the fourth its standby."""

import os
import shutil
from unittest import mock

import faults
from harness import BUILD, ClusterTest, wait_until, wasm
from marks import quiet


class Standbys(ClusterTest):
    def await_standby(self, name):
        def ready():
            guest = self.cluster.guest(name)
            return guest["standby_state"] == "ready" and guest["standby"]
        return wait_until("the standby is ready", ready)

    @quiet
    def test_a_large_guest_outlasts_a_killed_and_a_paused_host_on_a_slow_network(self):
        # At this rate its 64 MiB take 4 s, even when they are urgent.
        self.start(hosts=6, machines=6, transfer_mib=16)
        self.start_load(["h1,h2,h3"], "--env=STATE_MIB=64")
        faults.order_snapshot(self.cluster, "load-1")
        for fault in (faults.paused, faults.killed):
            standby, victim = self.await_standby("load-1"), self.cluster.seats("load-1")[0]
            with fault(self.cluster, victim):
                wait_until("it is replaced", lambda v=victim: v not in self.cluster.seats("load-1"))
                self.load.await_replies()
            # One that looked slow at that moment is passed over, and votes on as the fourth seat.
            guest = self.cluster.guest("load-1")
            voters = [seat["host"] for seat in guest["replicas"] if not seat["learner"]]
            self.assertIn(standby, voters + [guest["standby"]] * (guest["standby_state"] == "ready"))
        self.verify(max_pause="2s")

    def lose_a_host_with_no_copy(self):
        cluster = self.cluster
        cluster.kill("h1")
        wait_until("it is replaced", lambda: "h1" not in cluster.seats("load-1"))
        cluster.await_whole()
        self.assertEqual([cluster.metrics(host)["tercet_host_snapshot_bytes_supplied_total"]
                          for host in ("h2", "h3")], [0, 0])
        self.load.await_replies()
        self.assertEqual(cluster.guest("load-1")["divergences"], 0)
        self.verify(max_pause="2s")

    @quiet
    def test_a_guest_with_no_snapshot_yet_and_no_standby_needs_no_copy(self):
        # A copy of its 56 MiB would take over 3 s.
        self.start(hosts=4, machines=4, transfer_mib=16)
        self.start_load(["h1,h2,h3"], "--env=STATE_MIB=56")
        wait_until("it is past its first checkpoint", lambda: self.cluster.guest("load-1")["snapshot_mib"])
        self.lose_a_host_with_no_copy()

    @quiet
    def test_a_large_guest_with_no_snapshot_yet_gets_its_fourth_replica_with_no_copy(self):
        self.start(hosts=4, machines=4, transfer_mib=16)
        self.start_load(["h1,h2,h3"], "--env=STATE_MIB=64")
        self.assertEqual(self.await_standby("load-1"), "h4")
        self.lose_a_host_with_no_copy()

    @quiet
    def test_a_seat_that_diverges_pauses_nothing(self):
        # A seat is rebuilt in place from its own snapshot, which at this rate of reading takes 4 s.
        cluster = self.start(hosts=4, machines=4, transfer_mib=16)
        cluster.kill("h1", "h2", "h3")
        with mock.patch.dict(os.environ, LD_PRELOAD=str(BUILD / "tests/cluster/libslow_reads.so")):
            cluster.up()
        self.start_load(["h1,h2,h3"], "--env=STATE_MIB=64")
        faults.order_snapshot(self.cluster, "load-1")
        self.await_standby("load-1")
        victim = min(cluster.seats("load-1"))
        snapshot = cluster.data_dir(victim) / f"snapshot-{cluster.guest('load-1')['id']:016x}"
        wait_until("its state is in its snapshot",
                   lambda: snapshot.exists() and snapshot.stat().st_size > 64 << 20)
        cluster.run("inject", victim, "--corrupt", "load-1")
        wait_until("it has diverged", lambda: cluster.guest("load-1")["divergences"])
        self.load.await_replies()
        cluster.await_whole()
        self.verify(max_pause="2s")

    def test_a_standby_makes_way_for_a_forgotten_seat_whose_host_has_come_back(self):
        # At this rate no replica of `big` is ready before its stalled seat is back.
        cluster = self.start(hosts=5, transfer_mib=8)
        cluster.deploy("big", "payments", "--on=h1,h2,h3", "--memory-mib=256", "--env=STATE_MIB=100")
        cluster.deploy("shop", "payments", "--on=h3,h4,h5")
        self.assertEqual(cluster.insist("big", "GET", "/total").status, 200)
        faults.order_snapshot(cluster, "big")
        snapshot = f"snapshot-{cluster.guest('big')['id']:016x}"
        wait_until("its state is in its snapshots", lambda: all(any(
            file.stat().st_size > 100 << 20 for file in cluster.data_dir(host).glob(snapshot))
            for host in ("h2", "h3")))
        cluster.kill("h5")
        wait_until("it is forgotten", lambda: cluster.run("forget", "h5", check=False).returncode == 0)
        shutil.rmtree(cluster.data_dir("h5"))

        def replicas():
            return {replica["host"]: replica["state"] for replica in cluster.guest("big")["replicas"]}

        with faults.paused(cluster, "h1"):
            wait_until("the seat is down", lambda: replicas()["h1"] == "down")
            cluster.up()
            wait_until("the large guest has taken the host", lambda: "h5" in replicas())
        self.assertEqual(cluster.insist("shop", "GET", "/total").status, 200)
        self.assertIn("h5", cluster.seats("shop"))

    def test_the_operator_is_warned_if_no_host_can_stand_by(self):
        self.start(hosts=3)
        self.assertEqual(self.cluster.run("deploy", "small", wasm("probe")).stderr, "")
        self.cluster.run("stop", "small", "--yes")
        deployed = self.cluster.run("deploy", "large", wasm("probe"), "--memory-mib=512")
        for text in (deployed.stderr, self.cluster.run("status").stdout):
            self.assertIn("no host can take the fourth", text)
