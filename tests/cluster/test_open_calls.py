"""Bugs of a guest's calls that are still open."""

from harness import ClusterTest, Outside, fresh_key, wait_until
from open_bugs import demand, open_bug


class OpenBugs(ClusterTest):
    @open_bug
    def test_a_call_that_is_open_at_a_move_gets_its_true_409(self):
        sendings = []

        class Handler(Outside.Handler):
            """Its one answer is 409, unmarked. The first sending's comes too late for its gateway."""

            def send_response(self, code, message=None):
                super().send_response(409)

        def is_first(_, key, __):
            sendings.append(key)
            return len(sendings) == 1

        bank = self.enterContext(Outside(is_held=is_first))
        bank.RequestHandlerClass = Handler
        cluster, key = self.start(hosts=3, gateways=2), fresh_key()
        cluster.deploy("shop", "checkout", f"--env=ISSUER_URL={bank.origin}/", "--gateway=g1",
                       "--env=TIMEOUT_MS=15000", "--allow-call", bank.origin)

        def charge(headers):
            return cluster.insist("shop", "POST", "/charge", {"card": 1, "amount": 5}, headers)

        self.assertEqual(charge(key | {"Prefer": "respond-async"}).status, 202)
        wait_until("the bank is at work", lambda: sendings)
        cluster.run("move", "shop", "g2")
        wait_until("the bank has answered 409", lambda: len(sendings) > 1)
        wait_until("the charge has ended", lambda: charge(key).status != 409)
        status = charge(key).json["issuer_status"]
        self.assertIn(status, (0, 409))
        demand(status == 409, f"the result was status 0, after {len(sendings) - 1} answers of 409")
