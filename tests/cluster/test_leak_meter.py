"""The operator sees each guest's slips, budget and bound. A tenant sees nothing of hosts."""

import json
import math
import signal
import time
from xml.etree import ElementTree

import faults
from harness import ClusterTest, request, tercet, wait_until, wasm
from marks import quiet


class LeakMeter(ClusterTest):
    def setUp(self):
        """A cluster for each test, since one tenant may not take a name that another has had."""
        self.start(hosts=3, gateways=2)

    def admit(self, tenant, *flags):
        """Returns a function that runs a command as that tenant."""
        file = self.cluster.folder / f"{tenant}.json"
        self.cluster.run("token", tenant, "--out", file, *flags)
        self.addCleanup(self.cluster.run, "stop", "shop", "--yes", check=False)
        return lambda *words, check=True: tercet(*words, "--cluster", file, check=check)

    def stall_two_hosts(self, url):
        self.cluster.send(signal.SIGSTOP, "h1", "h2")
        try:
            with self.assertRaises(TimeoutError):
                request("GET", url, timeout=0.2)
        finally:
            self.cluster.send(signal.SIGCONT, "h1", "h2")

    def lose_and_regain_the_quorum(self, name, must_slip):
        """A later loss need not be a slip: the guest may still be stopped for the last."""
        before = self.cluster.guest(name)["slips"]
        if must_slip:
            self.cluster.insist(name, "GET", "/")  # So every slip that was counted has ended.
        self.cluster.kill("h1", "h2")
        if must_slip:
            wait_until("it has slipped", lambda: self.cluster.guest(name)["slips"] > before)
        wait_until("both are down", lambda: sum(replica["state"] == "down"
                                                for replica in self.cluster.guest(name)["replicas"]) >= 2)
        self.cluster.up()
        wait_until("it serves again", lambda: self.cluster.guest(name)["state"] == "serving")

    def test_moves_and_lost_gateways_are_not_owed(self):
        """If each were charged as two slips, it would owe 40."""
        url = self.deploy("shop", "probe", "--slip-burst=0", "--slip-refill=1h", "--gateway=g1")
        for _ in range(10):
            self.cluster.run("move", "shop", "g2")
            self.cluster.kill("g2")
            self.cluster.up()
            self.cluster.await_whole()
            self.cluster.run("move", "shop", "g1")
        self.assertLess(self.cluster.guest("shop")["debt_s"], 18 * 3600)
        self.assertEqual(request("GET", url).status, 200)

    def test_slips_count_from_the_deployment_whatever_the_gateway(self):
        url = self.deploy("shop", "probe", "--gateway=g1", "--slip-refill=1h")
        self.cluster.insist("shop", "GET", "/")  # Or the stall may only lengthen the start's slip.

        def is_charged_for_a_stall():
            """If the third host happens to be as late, no one host has decided anything."""
            self.stall_two_hosts(url)
            self.cluster.insist("shop", "GET", "/")
            guest = wait_until("it has slipped", lambda: (g := self.cluster.guest("shop"))["slips"] and g)
            return guest["bits_owed"] > 3 and guest
        before = wait_until("it owes bits", is_charged_for_a_stall)
        self.assertIn("late-step", [count["kind"] for count in before["slips_by_kind"]])
        metrics = self.cluster.metrics("g1")
        self.assertGreater(metrics['tercet_guest_slips_total{guest="shop",kind="late-step"}'], 0)
        self.assertLess(metrics['tercet_guest_slips_left{guest="shop"}'], 63)

        # The guest is idle, so no slip comes between this and the move.
        before = wait_until("its slips have ended",
                            lambda: (g := self.cluster.guest("shop"))["rung"] == 0 and g)
        self.cluster.run("move", "shop", "g2")
        after = wait_until("it has resumed",
                           lambda: "resumption" in str((g := self.cluster.guest("shop"))["slips_by_kind"]) and g)
        kinds = {count["kind"]: count["slips"] for count in after["slips_by_kind"]}
        self.assertEqual((kinds.pop("new-gateway"), kinds.pop("resumption")), (1, 1))
        self.assertEqual(after["slips"] - before["slips"], sum(kinds.values()), "the move itself is excused")
        self.assertEqual(after["slips_left"], after["slip_budget"] - after["slips"] - 1)
        self.assertLessEqual(after["leak_bound"]["burst_bits"] + 3600 * after["leak_bound"]["bits_per_second"], 240)
        self.assertGreater(after["bits_owed"], 2)
        self.assertIn(" of 64", self.cluster.run("status").stdout)

    def test_a_guest_with_no_schedule_is_said_to_have_no_bound(self):
        for flag in ("--release=at-once", "--timing=paper", "--timing=none"):
            self.deploy("raw", "probe", flag, "--gateway=g1", "--tenant=dan")
            status = self.cluster.status()
            self.assertIsNone(status["guests"][0]["leak_bound"])
            self.assertEqual([q["leak_bound"] for q in status["quotas"] if q["tenant"] == "dan"], [None])
            self.assertRegex(self.cluster.run("status").stdout, r"raw .* no bound")
            self.assertEqual(self.cluster.metrics("g1")['tercet_guest_leak_bound_rate{guest="raw"}'],
                             float("inf"))
            self.cluster.run("stop", "raw", "--yes")

    def test_a_guest_far_beyond_its_budget_still_answers(self):
        self.deploy("shop", "probe", "--slip-burst=0", "--slip-refill=1h", "--gateway=g1")
        for losses in range(40):  # A loss and a return are two slips.
            guest = self.cluster.guest("shop")
            owed = guest["slips"] + 1  # Its start is one too.
            self.assertEqual((guest["suspended"], guest["slips_left"]), (False, 0), guest)
            self.assertEqual(math.ceil(guest["debt_s"] / 3600), owed)
            if owed >= 19:
                break
            self.lose_and_regain_the_quorum("shop", must_slip=losses == 0)
        self.assertGreaterEqual(owed, 19)
        self.assertEqual(self.cluster.insist("shop", "GET", "/").status, 200)

    def test_a_grace_that_would_turn_offers_off_is_refused(self):
        for flag in ("--grace=15ms", "--tick=13ms"):
            self.assertRefused(self.cluster.run("deploy", "shop", wasm("probe"), flag, check=False),
                               "two ticks", "give --grace")

    def test_redeploying_earns_a_tenant_nothing(self):
        ann = self.admit("ann", "--max-guests=1")
        ann("deploy", "shop", wasm("probe"))
        self.assertRefused(ann("deploy", "more", wasm("probe"), check=False), "quota")
        for _ in range(3):
            self.stall_two_hosts(self.cluster.guest("shop")["url"])
            self.cluster.insist("shop", "GET", "/")
        left = self.cluster.guest("shop")["slips_left"]
        ann("stop", "shop", "--yes")
        ann("deploy", "shop", wasm("probe"))
        self.assertLess(self.cluster.guest("shop")["slips_left"], left)

        self.cluster.run("token", "ann", "--keep", "--max-guests=3")
        ann("status")
        status = self.cluster.status()
        [quota] = [quota for quota in status["quotas"] if quota["tenant"] == "ann"]
        self.assertAlmostEqual(quota["leak_bound"]["bits_per_second"],
                               status["guests"][0]["leak_bound"]["bits_per_second"])

    def test_a_tenant_sees_for_how_long_the_schedule_holds_its_replies(self):
        ann = self.admit("ann")
        ann("deploy", "shop", wasm("payments"))
        for host in ("h1", "h2"):
            self.cluster.run("inject", host, "--disk-delay=100ms")
        for gateway in self.cluster.status()["gateways"]:  # One of them passes the request on.
            held = request("GET", f"{gateway['url']}/g/shop/nothing").headers["Server-Timing"]
            self.assertIn(int(held.removeprefix("held;dur=")), range(24, 60_000, 8))  # Even at 76 ms.
        wait_until("its status says so", lambda: "held by the schedule" in ann("status").stdout)
        self.assertGreaterEqual(json.loads(ann("usage", "shop", "--json").stdout)["held_replies_ms"], 48)

    def test_a_tenant_may_not_give_up_the_schedule(self):
        eve = self.admit("eve")
        self.assertRefused(eve("deploy", "shop", wasm("probe"), "--release=second-copy", check=False),
                           "operator")

    def test_a_tenants_deployment_is_not_answered_as_soon_as_its_hosts_are_ready(self):
        bob = self.admit("bob")
        began = time.monotonic()
        self.assertEqual(json.loads(bob("deploy", "shop", wasm("probe"), "--json").stdout)["state"],
                         "serving")
        self.assertGreater(time.monotonic() - began, 0.25)

    def test_a_tenants_status_is_the_same_while_a_host_is_down(self):
        cat = self.admit("cat")
        cat("deploy", "shop", wasm("mortal"))
        for state in ("serving", "halted"):
            wait_until(state, lambda: self.cluster.guest("shop")["state"] == state)
            before = cat("status", "--json").stdout
            self.cluster.kill("h3")
            wait_until("it is paused", lambda: self.cluster.guest("shop")["state"] == "paused")
            during = cat("status", "--json").stdout
            self.cluster.up()
            self.assertEqual(during, before)
            self.assertIn(state, during)
            if state == "serving":
                self.cluster.insist("shop", "POST", "/trap")


@quiet
class SlowDisks(ClusterTest):
    """Two of a guest's three disks are slow to sync. No slip is paid off during a test."""

    def slow_down(self, delay, *flags):
        self.start(hosts=3)
        self.start_load(["h1,h2,h3"], "--slip-refill=1h", *flags, rate=200)
        self.delay_syncs(delay)

    def delay_syncs(self, delay):
        for host in ("h1", "h2"):
            self.cluster.run("inject", host, f"--disk-delay={delay}")

    def heal(self):
        for host in ("h1", "h2"):
            self.cluster.run("inject", host, "--clear")

    def until(self, what, condition):
        return wait_until(what, lambda: condition(guest := self.cluster.guest("load-1")) and guest)

    def test_the_ladder_lets_go_of_a_guest_that_still_owes_its_slips(self):
        self.slow_down("60ms", "--deadline=45ms")  # Which a busy machine keeps, and these disks cannot.
        self.until("it has climbed", lambda guest: guest["rung"] >= 3)
        self.load.await_replies(count=2000)
        self.heal()
        guest = self.until("only its bits hold it", lambda guest: guest["rung"] == guest["least_rung"])
        self.assertGreater(guest["slips_left"], 0)
        self.assertEqual((guest["slowdown"], guest["deadline_ms"]), (0, 45))

        def is_prompt():
            began = time.monotonic()
            self.assertEqual(request("GET", guest["url"] + "/nothing").status, 404)
            took = time.monotonic() - began
            # A hiccup of the machine may have added bits since.
            return took < 0.045 + 0.008 * 2 ** self.cluster.guest("load-1")["least_rung"]
        self.load.finish()
        wait_until("a reply comes sooner than any higher rung would let it", is_prompt)

    def test_the_status_says_that_the_deadline_is_too_short(self):
        self.slow_down("20ms")
        wait_until("it says so", lambda: "deadline is too short" in self.cluster.run("status").stdout)
        self.heal()
        self.verify()


class Deadlines(ClusterTest):
    SHARED = {"hosts": 3}

    @quiet
    def test_the_curve_shows_a_slow_host_that_no_guest_can_feel(self):
        self.addCleanup(self.cluster.run, "stop", "load-1", "--yes")
        self.start_load(["h1,h2,h3"], "--deadline=200ms", "--grace=400ms", rate=200)
        self.cluster.run("inject", "h2", "--disk-delay=70ms")
        self.addCleanup(self.cluster.admin, "h2", "PUT", "/v1/fault", "{}")
        curve = self.cluster.report("deadline", "--duration=2s")
        [point] = [point for point in curve["points"] if point["deadline_ms"] == 60]
        self.assertGreater(point["one_host_silent"]["slips_per_hour"],
                           point["as_it_was"]["slips_per_hour"])
        self.assertIn(point["one_host_silent"]["silent_host"], ("h1", "h3"))
        self.assertNotIn(curve["recommended_deadline_ms"], range(61))

    def test_it_brings_a_probe_and_takes_it_away(self):
        self.assertRefused(self.cluster.run("deadline", check=False), "--probes")
        plot = self.cluster.folder / "curve.svg"
        done = self.cluster.run("deadline", "--probes=1", "--rate=200", "--duration=1s", "--plot", plot)
        self.assertIn("too short", done.stdout)
        self.assertTrue(ElementTree.parse(plot).findall(".//{*}polyline"))
        self.assertEqual(self.cluster.status()["guests"], [])

    def test_the_bench_tells_of_slips_and_rungs(self):
        def bench(*flags):
            return self.cluster.run("bench", "--rate=100", "--duration=1s", "--warmup=0", *flags).stdout
        # A disk in memory can meet even this deadline.
        with faults.injected(self.cluster, self.cluster.ids("h"), disk_delay_ms=10):
            told = bench("--slip-burst=0", "--deadline=1ms")
        self.assertRegex(told, r"slips +\d+, highest rung [1-9]")
        self.assertNotIn("slips", bench("--release=at-once"))
