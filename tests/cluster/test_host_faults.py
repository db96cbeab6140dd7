"""A host fails under verified load, in a cluster that has room to replace it."""

import time

import faults
from harness import ClusterTest, wait_until
from marks import quiet

# h1 has a seat of each, and h8 to h10 have none.
PLACEMENTS = ["h1,h2,h3", "h1,h4,h5", "h1,h6,h7"]


@quiet
class OneHostFails(ClusterTest):
    def setUp(self):
        self.start(hosts=10)
        self.start_load(PLACEMENTS)

    def await_replaced(self, host):
        wait_until(f"{host} has no seat", lambda: not any(
            host in self.cluster.seats(guest) for guest in self.load.guests))
        self.load.await_replies()

    def survive(self, fault):
        with fault:
            self.await_replaced("h1")
        self.verify(max_pause="2s")

    def test_a_killed_host_is_replaced(self):
        self.survive(faults.killed(self.cluster, "h1"))
        self.assertTrue(all(guest["rebuilds"] >= 1 for guest in self.cluster.status()["guests"]))

    def test_a_paused_host_is_replaced_and_does_no_harm_when_it_wakes(self):
        self.survive(faults.paused(self.cluster, "h1"))

    def test_one_short_stall_costs_a_host_no_seat(self):
        """It is about as long as TCP takes to send a lost packet again, and the next one too."""
        self.load.await_replies(count=1000)
        with faults.paused(self.cluster, "h1"):
            time.sleep(0.4)
        self.cluster.await_whole()
        self.load.await_replies()
        self.assertEqual([guest["rebuilds"] for guest in self.cluster.status()["guests"]], [0] * 3)
        self.verify(max_pause="2s")

    def test_nor_does_a_second_of_silence(self):
        self.load.await_replies(count=1000)
        with faults.paused(self.cluster, "h1"):
            time.sleep(1)
        self.cluster.await_whole()
        self.load.await_replies()
        self.assertTrue(all("h1" in self.cluster.seats(guest) for guest in self.load.guests))
        self.verify(max_pause="2s")

    def test_a_host_that_is_cut_off_is_replaced(self):
        self.survive(faults.cut_off(self.cluster, "h1"))

    def test_a_host_that_hears_but_is_not_heard_is_replaced(self):
        self.survive(faults.injected(self.cluster, ["h1"], cut_out=True))

    def test_a_host_that_only_its_gateway_cannot_reach_is_replaced(self):
        self.survive(faults.injected(self.cluster, ["h1"], cut_in=True, peers=["g1"]))

    def test_a_host_with_a_slow_disk_is_replaced(self):
        self.survive(faults.injected(self.cluster, ["h1"], disk_delay_ms=400))

    def test_a_host_whose_disk_fails_stops_and_is_replaced(self):
        for flag in ("--disk-fail", "--disk-full"):
            host = self.cluster.seats("load-1")[0]
            self.cluster.run("inject", host, flag)
            self.cluster.await_exit(host)
            self.await_replaced(host)
        self.verify(max_pause="2s")

    def test_a_flipped_bit_is_found_within_ten_seconds_and_mended(self):
        self.cluster.run("inject", "h2", "--corrupt", "load-1")
        flipped = time.monotonic()
        wait_until("it is found", lambda: self.cluster.guest("load-1")["divergences"])
        self.assertLess(time.monotonic() - flipped, 10)
        wait_until("it is rebuilt", lambda: self.cluster.guest("load-1")["rebuilds"])
        self.verify(max_pause="2s")


class AnIdleGuest(ClusterTest):
    @quiet
    def test_a_bit_flipped_in_memory_that_it_never_reads_is_found_within_ten_seconds(self):
        cluster = self.start(hosts=3)
        cluster.deploy("shop", "payments", "--env=STATE_MIB=8")
        cluster.insist("shop", "GET", "/total")
        faults.await_checkpoint(cluster, "h2")
        cluster.run("inject", "h2", "--corrupt", "shop")
        wait_until("it is found", lambda: cluster.guest("shop")["divergences"], patience=10)
        wait_until("it is rebuilt", lambda: cluster.guest("shop")["rebuilds"])
        self.assertEqual(cluster.insist("shop", "GET", "/total").json, {"seq": 2, "total": 10**9})


class TwoHostsAreSlow(ClusterTest):
    """With no spare host they keep their seats, and all three proposals differ."""

    def slow_two_hosts(self):
        with faults.injected(self.cluster, ["h1"], disk_delay_ms=60):
            with faults.injected(self.cluster, ["h2"], disk_delay_ms=120):
                self.load.await_replies(count=300)
                # A busy machine gathers those into fewer batches.
                wait_until("many are late", lambda: self.cluster.guest("load-1")["late_medians"] > 50)

    def test_two_slow_hosts_move_the_median(self):
        self.start(hosts=3)
        self.start_load(["h1,h2,h3"], "--release=at-once", rate=300)
        self.slow_two_hosts()
        _, audit = self.verify()
        self.assertGreater(audit["late_medians"], 50)


class TwoThingsFail(ClusterTest):
    """The spare hosts' disks are slowed, so that a rebuild lasts long enough to be hit."""

    def setUp(self):
        self.start(hosts=7, gateways=2)
        self.start_load(["h1,h2,h3"], "--gateway=g1", rate=300)

    def slow_spares(self):
        for host in ("h4", "h5", "h6", "h7"):
            self.cluster.run("inject", host, "--disk-delay=300ms", "--for=3s")

    def await_learner(self):
        return wait_until("a replica is being built", lambda: next(
            (replica["host"] for replica in self.cluster.guest("load-1")["replicas"]
             if replica["learner"]), None))

    def test_the_learner_dies_during_its_rebuild(self):
        self.slow_spares()
        self.cluster.kill("h1")
        self.cluster.kill(self.await_learner())
        self.cluster.await_whole()
        self.load.await_replies()
        self.verify()

    def test_a_second_seat_dies_during_a_rebuild(self):
        self.slow_spares()
        self.cluster.kill("h1")
        self.await_learner()
        self.cluster.kill("h2")
        self.cluster.await_whole()
        self.load.await_replies()
        self.verify()

    def test_the_gateway_dies_during_a_rebuild(self):
        self.slow_spares()
        self.cluster.kill("h1")
        self.await_learner()
        self.cluster.kill("g1")
        self.load.await_replies(["g2"])
        self.verify()

    def test_the_gateway_dies_when_a_swap_is_ready_but_not_recorded(self):
        self.slow_spares()
        self.cluster.run("drain", "h1", "--wait=0")
        learner = self.await_learner()
        with faults.paused(self.cluster, "c1"):
            self.cluster.admin(learner, "PUT", "/v1/fault", {})
            wait_until("the learner logs batches", lambda: self.cluster.metrics(learner)[
                "tercet_host_syncs_total"] > 100)
            self.cluster.kill("g1")
        self.load.await_replies(["g2"])
        wait_until("h1 has left", lambda: "h1" not in self.cluster.seats("load-1"))
        self.verify()


@quiet
class AStormRages(ClusterTest):
    """Five hosts' disks are slow, so the controller repairs only what is dead or pauses a guest.

    h1 and h7 are on machine m1 with gateway g1, h2 and h8 on m2 with g2, and so on."""

    SLOW = ["h2", "h3", "h4", "h5", "h6"]

    def setUp(self):
        self.start(hosts=18, machines=6, gateways=2)
        # Each seat on m1 has a slow one beside it, so inputs wait from the moment that it fails.
        self.start_load(["h1,h2,h9", "h7,h3,h10", "h1,h4,h11", "h7,h5,h12", "h6,h8,h9"],
                        "--gateway=g1", rate=300)

    def survive(self, fault, *dead, gateways=("g1", "g2")):
        log = self.cluster.folder / "logs/c1.log"
        with faults.injected(self.cluster, self.SLOW, disk_delay_ms=400):
            wait_until("a storm rages", lambda: self.has_raged_for_a_second(log))
            before = log.read_text()
            with fault:
                wait_until("the dead have no seat", lambda: not any(
                    seat["host"] in dead for guest in self.cluster.status()["guests"]
                    for seat in guest["replicas"]))
                self.assertNotIn("the storm", log.read_text().removeprefix(before))
                self.load.await_replies(gateways, count=30)
        self.verify(max_pause="2s")

    @staticmethod
    def has_raged_for_a_second(log):
        def news():
            return [line for line in log.read_text().splitlines() if "storm" in line]
        before = news()
        time.sleep(1)
        return before and "a storm:" in before[-1] and news() == before

    def test_a_killed_host_is_replaced(self):
        self.survive(faults.killed(self.cluster, "h1"), "h1")

    def test_a_host_that_freezes_on_a_live_machine_is_replaced(self):
        self.survive(faults.paused(self.cluster, "h1"), "h1")

    def test_a_machines_hosts_that_vanish_are_replaced(self):
        self.survive(faults.paused(self.cluster, "h1", "h7", "h13"), "h1", "h7")

    def test_a_machine_that_vanishes_with_the_gateway_is_replaced(self):
        self.survive(faults.paused(self.cluster, "h1", "h7", "h13", "g1"), "h1", "h7",
                     gateways=["g2"])
