"""Open bugs in undoing a request that has crashed its guest. See open_bugs.py."""

from harness import ClusterTest, Outside, fresh_key, wait_until
from open_bugs import demand, open_bug


class Crashes(ClusterTest):
    def setUp(self):
        self.heard = []
        self.bank = self.enterContext(Outside(self.hear))

    def hear(self, path, _, body):
        """Holds the answers of the bank, and not those to the feed."""
        self.heard.append(body)
        return path == "/bank"

    def open_shop(self, *flags):
        self.start(hosts=3, archivers=1).deploy("shop", "lingerer", "--allow-call", self.bank.origin,
                                                f"--env=BANK={self.bank.origin}/bank", *flags)

    def demand_undone(self, reply):
        self.assertIn(reply.status, (500, 502))
        demand(reply.status == 500, f"the request got {reply.status}: {reply.body}")
        self.assertEqual(self.cluster.insist("shop", "POST", "/").body, b"clean")

    @open_bug
    def test_a_crash_is_undone_though_another_requests_stored_call_has_ended_meanwhile(self):
        self.open_shop()
        self.cluster.insist("shop", "POST", "/pay")
        wait_until("the bank has the call", lambda: self.heard)
        key = fresh_key()
        saved = self.cluster.insist("shop", "POST", "/doomed", "", key | {"Prefer": "respond-async"})
        self.assertEqual(saved.status, 202)
        self.bank.answering.set()
        self.demand_undone(self.cluster.insist("shop", "POST", "/doomed", "", key, timeout=15))

    @open_bug
    def test_a_crash_is_undone_though_the_guest_has_a_feed(self):
        self.open_shop(f"--feed={self.bank.origin}/feed")
        wait_until("the copy is whole", lambda: any(b'"whole":true' in body for body in self.heard))
        self.demand_undone(self.cluster.insist("shop", "POST", "/write", timeout=15))
