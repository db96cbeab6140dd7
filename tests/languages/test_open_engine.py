"""Open bugs of upgrades and crashes."""

from harness import request
from open_bugs import demand, open_bug
from teller_scene import TellerScene


class OpenBugs(TellerScene):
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
