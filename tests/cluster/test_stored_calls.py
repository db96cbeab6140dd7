"""Stored calls on real clusters, and the limits of plain calls that they avoid. See docs/partners.md.

Where a plain call meets a limit, what its guest and its client are told must still be true.
"""

import concurrent.futures
import signal

from harness import request, wait_until, wasm
from sites import SiteTest
from stored_call_cases import PayerTest, StoredCallCases, approved_by


class InC(StoredCallCases, PayerTest):
    MODULE = wasm("payer")


class Faults(PayerTest):
    MODULE = wasm("payer")

    def test_a_call_whose_gateway_dies_is_booked_as_unknown_and_not_sent_again(self):
        self.start(hosts=3, gateways=2)
        self.open_payer("--gateway=g1")
        self.begin_held_payment()
        self.cluster.kill("g1")
        self.bank.answering.set()
        self.assertRegex(self.booking_of("held"), r"^1 unknown 0 0 [^\n]*\n$")
        self.assertEqual(self.ask("/pay", "sound"), (200, approved_by(1)))
        self.assertEqual(self.bank.charges, ["held", "sound"])

    def test_at_an_origin_that_honours_keys_its_approval_outlives_the_gateway(self):
        self.start(hosts=3, gateways=2)
        self.open_payer("--gateway=g1", "--idempotent-origin", self.bank.origin)
        self.begin_held_payment()
        self.cluster.kill("g1")
        self.bank.answering.set()
        self.assertEqual(self.booking_of("held"), approved_by(1))

    def test_a_restore_holds_an_open_call_for_review_and_books_the_tenants_word(self):
        cluster = self.start(hosts=3)
        self.open_payer()
        self.begin_held_payment()
        cluster.run("backup", "shop", cluster.folder / "backup")
        self.bank.answering.set()
        cluster.run("stop", "shop", "--yes")
        cluster.run("restore", "shop", cluster.folder / "backup")
        [call] = wait_until("it is held", lambda: cluster.report("calls", "shop")["calls"])
        cluster.run("calls", "shop", "--answer", str(call["number"]), "--status=200")
        cluster.run("calls", "shop", "--release", "--accept-keys")
        self.assertRegex(self.booking_of("held"), r"^1 answered 200 [^\n]*\n$")
        self.assertEqual(self.bank.charges, ["held"])

    def test_a_client_cannot_send_the_header_that_reads_the_store(self):
        self.start(hosts=3)
        self.assertProblem(request("POST", self.open_payer() + "/get", "", {"tercet-AWAIT": "booked/a"}), 400)

    def test_an_upgrade_that_a_plain_call_outlasts_is_refused_and_loses_nothing(self):
        cluster = self.start(hosts=3)
        pool = self.enterContext(concurrent.futures.ThreadPoolExecutor())
        self.addCleanup(self.bank.answering.set)
        cluster.deploy("shop", "checkout", f"--env=ISSUER_URL={self.bank.origin}/held", "--env=TIMEOUT_MS=60000",
                       "--allow-call", self.bank.origin)
        charge = pool.submit(cluster.insist, "shop", "POST", "/charge", {"card": 1, "amount": 5})
        wait_until("the bank has the call", lambda: self.bank.charges)
        done = cluster.run("upgrade", "shop", "--env=VERSION=2", "--time-limit=1s", "--discard-memory", check=False)
        self.assertRefused(done, "--time-limit")
        self.bank.answering.set()
        self.assertEqual((charge.result().json["outcome"], len(self.bank.charges)), ("approved", 1))


class HeldCalls(PayerTest, SiteTest):
    """The guest "till" makes a plain call, and cancels its order if that takes long. The guest "shop" stores its call."""

    MODULE = wasm("payer")

    def open_both(self, *flags):
        self.start(hosts=5, archivers=1)
        self.open_payer("--on=h1,h2,h3", *flags)
        return self.cluster.deploy("till", "racer", "--on=h1,h4,h5", "--allow-call", self.bank.origin,
                                   f"--env=ORIGIN={self.bank.origin}/", *flags)

    def ask_till(self, path="/"):
        return self.cluster.insist("till", "POST", path, "0").body

    def test_after_slips_a_plain_call_can_outlast_its_timer_and_still_gets_its_true_result(self):
        self.open_both("--slip-burst=0", "--slip-refill=1h")
        stalled = ("h2", "h3", "h4", "h5")

        def stall_two_hosts_of_each():
            self.cluster.send(signal.SIGSTOP, *stalled)
            try:
                for name in ("shop", "till"):
                    try:
                        request("GET", self.cluster.guest(name)["url"], timeout=0.35)
                    except TimeoutError:
                        pass
            finally:
                self.cluster.send(signal.SIGCONT, *stalled)
            self.ask_till()
            self.ask("/get")
            return all(self.cluster.guest(name)["rung"] >= 7 for name in ("shop", "till"))
        wait_until("their outputs wait 512 ms", stall_two_hosts_of_each)
        orders = []

        def order():
            """A stall of the gateway or the archiver stops the guest's clock, and the result may then win."""
            self.ask_till("/order")
            wait_until("it has the result", lambda: self.ask_till("/result") == b"200")
            orders.append(self.ask_till())
            self.assertIn(orders[-1], (b"paid", b"cancelled"))
            self.assertEqual(self.bank.charges, [""] * len(orders))
            return orders[-1] == b"cancelled"
        wait_until("the timer has won", order)
        # A stored call has one outcome, and no timer to race with.
        self.assertEqual(self.ask("/pay", "sound"), (200, approved_by(1)))

    def test_a_lost_archiver_stops_the_clock_of_a_plain_call_but_not_of_a_stored_one(self):
        url = self.open_both("--reply-timeout=2s", "--env=PATIENCE_MS=60000")
        self.await_archived()
        self.end("a1")
        self.assertEqual(self.ask("/store", "sound")[0], 200)
        self.ask_till("/order")
        # Its 504 says that the outcome is unknown, and the request is indeed still open.
        wait_until("a request that sleeps is stuck", lambda: request("POST", url + "/nap").status == 504)
        for _ in range(5):
            self.assertEqual(request("POST", self.cluster.guest("shop")["url"] + "/nap").status, 200)
        self.assertEqual(self.bank.charges, [])

        self.launch("a1")
        wait_until("the order is paid", lambda: self.ask_till() == b"paid")
        self.assertEqual(self.booking_of("sound"), approved_by(1))
        self.assertCountEqual(self.bank.charges, ["", "sound"])
