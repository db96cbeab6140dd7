"""Open bugs of upgrades and crashes."""

from concurrent.futures import wait

from harness import BUILD, request, wait_until
from open_bugs import demand, open_bug
from teller_scene import TellerScene


class OpenBugs(TellerScene):
    @open_bug
    def test_a_lock_that_is_no_mutex_holds_through_an_overlap(self):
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
    def test_work_after_a_reply_ends_though_requests_have_filled_the_memory(self):
        self.serve("teller-go", "--restart-on-crash", "--memory-mib=48")
        self.ask("/capture-with-a-receipt")
        wait_until("the bank is asked", lambda: self.charges)
        while self.ask("/leak?1000000").status == 200:
            pass
        self.ask("/booked")
        self.bank.answering.set()
        wait_until("the work has ended", lambda: "starts again" in self.cluster.run("logs", "shop").stdout or self.ask("/booked").body)
        demand(self.ask("/booked").body == b"+", "the charge was never booked")

    @open_bug
    def test_an_upgrade_awaits_work_that_is_queued_for_a_job_of_the_start(self):
        self.serve("teller-go", "--restart-on-crash", "--env=HAS_A_WORKER=1")
        self.ask("/book")
        self.ask("/queue")
        demand(self.upgrade(check=False).returncode != 0, "the upgrade took over, and the order is gone")

    @open_bug
    def test_charged_requests_that_await_a_stored_timer_are_answered_in_an_overlap(self):
        self.serve("teller-go", "--overlap", "--env=GATHERS=1")
        self.ask("/booked")
        url = f"{self.cluster.nodes['g1']['url']}/g/shop/charge-and-gather"
        payments = [self.pool.submit(request, "POST", url) for _ in range(5)]
        wait_until("the bank is asked", lambda: len(self.charges) == 5)
        self.upgrade()
        self.bank.answering.set()
        statuses = [payment.result().status for payment in payments]
        demand(statuses == [200] * 5, f"the charged requests got {statuses}")

    @open_bug
    def test_a_generator_that_was_seeded_once_draws_anew_after_a_restore(self):
        self.cluster = self.start(hosts=7)
        self.cluster.run("deploy", "shop", BUILD / "languages/teller-go.wasm", "--listen")
        self.ask("/roll")
        self.cluster.run("backup", "shop", self.cluster.folder / "backup")
        self.cluster.run("restore", "copy", self.cluster.folder / "backup")
        first, second = (int(self.cluster.insist(name, "GET", "/roll").body) for name in ("shop", "copy"))
        demand(first != second, f"both drew {first}")

    @open_bug
    def test_go_without_the_overlay_reads_the_largest_body_whole(self):
        self.serve("stock-go")
        status = self.cluster.insist("shop", "POST", "/read-all", bytes(16 << 20)).status
        demand(status == 200, f"the request got {status}")

    @open_bug
    def test_a_guest_whose_memory_stays_full_goes_on_without_restart_on_crash(self):
        self.serve("teller-go", "--memory-mib=48")
        statuses = [self.ask("/keep").status for _ in range(24)]
        demand(200 in statuses[statuses.index(500):], "every later request got 500")

    @open_bug
    def test_go_without_the_sdk_takes_a_request_while_a_goroutine_can_always_run(self):
        self.serve("stock-go", "--mips=100")
        self.ask("/churn")
        try:
            status = request("GET", self.cluster.guest("shop")["url"] + "/count", timeout=5).status
        except TimeoutError:
            status = "no reply"
        demand(status == 200, f"the request got {status}")

    @open_bug
    def test_a_request_that_crashes_after_another_was_answered_does_not_halt_a_server(self):
        self.serve("teller-go")
        bad = self.begin_waiting("/crash-late")
        self.ask("/book")
        self.assertEqual(bad.result().status, 502)
        status = request("GET", self.cluster.guest("shop")["url"] + "/booked").status
        demand(status == 200, f"others then get {status}")
