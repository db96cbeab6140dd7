"""A pause of the cluster does not use up a call's timeout, in the SDKs that have timeouts of their own."""

import time

from harness import BUILD, ClusterTest, Outside, fresh_key, request, wait_until

TIMEOUT_MS = 2000


class Partner(Outside.Handler):
    def do_POST(self):
        if self.path != "/moved":
            super().do_POST()
            return
        self.wfile.write(b"HTTP/1.1 303 See Other\r\nLocation: /receipt\r\nContent-Length: 0\r\n\r\n")

    def do_GET(self):
        self.do_POST()


class JavaScript(ClusterTest):
    SHARED = {"hosts": 3}
    GUEST = "javascript"
    FLAGS = ()
    WAYS = ("signal", "any")

    def setUp(self):
        self.asked = []
        self.partner = self.enterContext(Outside(is_held=lambda path, *_: self.asked.append(path) or path == "/held"))
        self.partner.RequestHandlerClass = Partner

    def serve(self, *flags):
        self.cluster.report("deploy", "shop", BUILD / "languages" / f"{self.GUEST}.wasm", *self.FLAGS, *flags,
                            "--allow-call", self.partner.origin)
        self.addCleanup(self.cluster.run, "stop", "shop", "--yes")

    def order(self, how, path, span=TIMEOUT_MS):
        return "GET", f"/limited?how={how}&ms={span}&url={self.partner.origin}{path}", None, fresh_key()

    def outcome(self, order):
        return self.cluster.insist("shop", *order).body.decode()

    def outcomes_of_a_pause(self, orders):
        """They wait behind the result of another call, for longer than their timeout."""
        url = self.cluster.guest("shop")["url"]

        def save(method, path, body, key):
            wait_until("it is saved", lambda: request(method, url + path, body, key | {"Prefer": "respond-async"}).status == 202)
        save(*self.order(self.WAYS[0], "/held", 60_000))
        wait_until("the partner is asked", lambda: self.asked)
        self.cluster.kill("h3")
        for order in orders:
            save(*order)
        self.partner.answering.set()
        time.sleep(TIMEOUT_MS / 1000 + 0.5)
        self.cluster.up()
        return [self.outcome(order) for order in orders]

    def test_a_pause_does_not_count_against_a_call_or_its_redirect(self):
        self.serve()
        orders = [self.order(how, path) for how in self.WAYS for path in ("/charge", "/moved")]
        self.assertEqual(self.outcomes_of_a_pause(orders), ["200"] * len(orders))

    def test_a_call_still_times_out_or_is_cancelled(self):
        self.serve()
        self.cluster.insist("shop", "GET", "/startTicking")
        for how in self.WAYS:
            self.assertEqual(self.outcome(self.order(how, "/held", 100)), "timed out")
        self.assertEqual(self.outcome(self.order("cancel", "/held", 60_000)), "cancelled")
        self.assertEqual(self.outcome(("GET", f"/limited?how={self.WAYS[0]}&ms=60000&url=http://127.0.0.1:1/")), "failed")

    def test_a_call_whose_time_is_up_is_never_sent(self):
        self.serve()
        for path in ("/first", "/late", "/last"):
            late = path == "/late"
            self.assertEqual(self.outcome(self.order("late", path, 5) if late else self.order(self.WAYS[0], path, 60_000)),
                             "timed out" if late else "200")
        self.assertEqual(self.asked, ["/first", "/last"])


class Go(JavaScript):
    GUEST = "sdk-go"
    FLAGS = ("--listen",)
    WAYS = ("client", "context")

    def test_a_pause_does_not_count_against_a_servers_deadline_for_writing(self):
        self.serve("--env=OWN_SERVER=1")
        self.assertEqual(self.outcomes_of_a_pause([self.order("client", "/charge", 60_000)]), ["200"])

    def test_a_call_that_is_made_while_it_saves_still_times_out(self):
        self.serve(f"--env=FAREWELL={self.partner.origin}/")
        self.cluster.run("upgrade", "shop", "--env=RELEASE=2")
        self.assertEqual(self.cluster.insist("shop", "GET", "/saved").body, b"yes")

    def test_a_save_can_wait_for_a_call_that_is_overdue(self):
        self.serve(f"--env=POLLED={self.partner.origin}/held")
        self.assertRefused(self.cluster.run("upgrade", "shop", "--env=POLLED=", "--time-limit=1s", check=False), "did not finish")
        self.cluster.run("upgrade", "shop", "--env=POLLED=", "--discard-memory")
        self.assertEqual(self.cluster.insist("shop", "GET", "/saved").body, b"yes")

    def test_an_open_call_does_not_cut_a_save_short(self):
        self.serve(f"--env=FAREWELL={self.partner.origin}/", "--env=OWN_SERVER=1")
        self.cluster.run("upgrade", "shop", "--env=RELEASE=2")
        self.assertEqual(self.cluster.insist("shop", "GET", "/saved").body, b"yes")

    def test_a_pause_does_not_count_against_a_timer_that_cancels_a_call(self):
        self.serve()
        [outcome] = self.outcomes_of_a_pause([self.order("timer", "/charge", 500)])
        self.assertEqual(outcome, "200", "the guest gave up a call that was answered at once")

    def test_a_pause_does_not_count_against_a_deadline_that_two_calls_share(self):
        self.serve()
        self.assertEqual(self.outcome(self.order("twice", "/charge", 60_000)), "200")
        self.assertEqual(self.asked, ["/charge"] * 2)
        self.asked.clear()
        [outcome] = self.outcomes_of_a_pause([self.order("twice", "/charge")])
        self.assertIn("/charge", self.asked)
        self.assertEqual(outcome, "200", "the guest had no time for a second call, though the first was answered at once")
