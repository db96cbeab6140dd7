"""Open bugs of a guest's clock while its call is held. See journal/one-clock-and-a-held-call.md."""

import signal
import time

from harness import Outside, request, wait_until
from open_bugs import demand, open_bug
from sites import SiteTest


class HeldCalls(SiteTest):
    def open_canceller(self, *flags):
        self.charges = []
        bank = self.enterContext(Outside(lambda *call: self.charges.append(call)))
        return self.start(hosts=3, archivers=1).deploy(
            "till", "racer", "--allow-call", bank.origin, f"--env=ORIGIN={bank.origin}/", *flags)

    def order_is(self):
        return self.cluster.insist("till", "GET", "/").body

    @open_bug
    def test_no_order_is_cancelled_and_then_charged_after_a_slip(self):
        url = self.open_canceller("--slip-burst=0", "--slip-refill=1h")

        def stall_two_hosts():
            self.cluster.send(signal.SIGSTOP, "h1", "h2")
            try:
                request("GET", url, timeout=0.7)
            except TimeoutError:
                pass
            finally:
                self.cluster.send(signal.SIGCONT, "h1", "h2")
            self.order_is()
            return self.cluster.guest("till")["rung"] >= 7
        wait_until("its outputs wait 512 ms", stall_two_hosts)
        self.cluster.insist("till", "POST", "/order", "0")
        wait_until("the bank has the charge", lambda: self.charges)
        demand(self.order_is() != b"cancelled", "a bank that answers at once charged a cancelled order")

    @open_bug
    def test_a_request_that_sleeps_is_served_while_a_call_waits_for_the_archive(self):
        url = self.open_canceller("--reply-timeout=2s", "--env=PATIENCE_MS=60000")
        self.await_archived()
        self.end("a1")
        self.cluster.insist("till", "POST", "/order", "0")
        for _ in range(100):
            status = request("POST", url + "/nap").status
            demand(status == 200, f"a request that sleeps for 10 ms got {status}")
            time.sleep(0.1)
