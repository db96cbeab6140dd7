"""Open bugs of upgrades and crashes."""

import time
from concurrent.futures import wait

from harness import request, wait_until
from open_bugs import demand, open_bug
from teller_scene import TellerScene


class OpenBugs(TellerScene):
    @open_bug
    def test_an_upgrade_drops_no_unmarked_work_that_has_no_goroutine_yet(self):
        self.serve("teller-go", "--restart-on-crash")
        self.ask("/book-after-a-while")
        self.upgrade("--time-limit=60s", check=False)
        time.sleep(11)
        demand(self.ask("/booked").body == b"+", "work that followed a reply was never done")

    @open_bug
    def test_an_overlap_lets_unmarked_work_make_more_than_four_calls(self):
        self.serve("teller", "--overlap", "--env=CALLS=123456")
        self.ask("/book")
        self.ask("/unmarked")
        charge = self.pool.submit(self.ask, "/charge")
        wait_until("the bank is asked", lambda: self.charges)
        self.upgrade()
        self.bank.answering.set()
        charge.result()
        self.ask("/book")
        self.upgrade("--env=V=3")  # It waits until the first program has ended.
        demand(self.ask("/booked").body == b"+++", "work that followed a reply was never done")

    @open_bug
    def test_a_lock_that_is_held_across_a_call_holds_through_an_overlap(self):
        self.serve("teller-go", "--overlap")
        self.ask("/book")
        first = self.pool.submit(self.ask, "/charge-once")
        wait_until("the bank is asked", lambda: self.charges)
        self.upgrade(check=False)
        second = self.pool.submit(self.ask, "/charge-once")
        wait_until("both orders are taken", lambda: self.cluster.run("logs", "shop").stdout.count("ordered") == 2)
        self.bank.answering.set()
        wait([first, second])
        demand(len(self.charges) == 1, f"one order was charged {len(self.charges)} times")

    @open_bug
    def test_a_request_that_crashes_after_another_was_answered_does_not_halt_a_server(self):
        self.serve("teller-go")
        bad = self.begin_waiting("/crash-late")
        self.ask("/book")
        self.assertEqual(bad.result().status, 502)
        status = request("GET", self.cluster.guest("shop")["url"] + "/booked").status
        demand(status == 200, f"others then get {status}")
