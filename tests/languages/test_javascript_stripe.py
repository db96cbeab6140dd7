"""Stripe's own package in a guest, against a mock of its API."""

import hmac
import json
import time
import urllib.parse

from harness import BUILD, ClusterTest, Outside, request


class MockStripe(Outside.Handler):
    def answer(self, status, content):
        body = json.dumps(content).encode()
        self.wfile.write(b"HTTP/1.1 %d OK\r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body))

    def do_GET(self):
        is_last = "starting_after=cus_2" in self.path
        customers = [{"id": f"cus_{number}"} for number in ([3] if is_last else [1, 2])]
        self.answer(200, {"object": "list", "data": customers, "has_more": not is_last})

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.seen.append(self.headers)
        fields = dict(urllib.parse.parse_qsl(body.decode()))
        if fields["amount"] == "402":
            self.answer(402, {"error": {"type": "card_error", "code": "card_declined"}})
        elif fields["amount"] == "500" and len(self.server.seen) == 1:
            self.answer(500, {"error": {"type": "api_error"}})
        else:
            self.answer(200, fields)


class Stripe(ClusterTest):
    SHARED = {"hosts": 3}

    def setUp(self):
        mock = Outside(is_held=None)
        mock.RequestHandlerClass, mock.seen = MockStripe, []
        self.seen = self.enterContext(mock).seen
        self.url = self.cluster.report("deploy", "shop", BUILD / "languages/stripe.wasm", f"--env=URL={mock.origin}",
                                       "--allow-call", mock.origin)["url"]
        self.addCleanup(self.cluster.run, "stop", "shop", "--yes")

    def pay(self, **fields):
        return request("POST", self.url + "/pay", json.dumps(fields)).json

    def test_a_payment_is_made_or_declined(self):
        self.assertEqual(self.pay(amount=250, metadata={"order": "é 7"}), {"amount": "250", "metadata[order]": "é 7"})
        self.assertEqual(self.pay(amount=402), ["StripeCardError", "card_declined"])
        self.assertEqual([each["Authorization"] for each in self.seen], ["Bearer sk_test_example"] * 2)

    def test_a_retry_has_the_same_idempotency_key(self):
        self.assertEqual(self.pay(amount=500), {"amount": "500"})
        first, second = (each["Idempotency-Key"] for each in self.seen)
        self.assertRegex(first, "^stripe-node-retry-")
        self.assertEqual(first, second)

    def test_a_list_is_read_page_by_page(self):
        self.assertEqual(request("GET", self.url + "/list").json, ["cus_1", "cus_2", "cus_3"])

    def test_a_webhook_is_taken_only_with_its_signature(self):
        body, now = '{"id":"evt_1"}', int(time.time())
        signature = hmac.digest(b"whsec_example", f"{now}.{body}".encode(), "sha256").hex()
        headers = {"Stripe-Signature": f"t={now},v1={signature}"}
        self.assertEqual(request("POST", self.url + "/webhook", body, headers).json, {"id": "evt_1"})
        self.assertEqual(request("POST", self.url + "/webhook", body + " ", headers).json[0],
                         "StripeSignatureVerificationError")
