"""The SDKs' outbound calls, through upgrades, in the same checkout for each language."""

import concurrent.futures
import json

from harness import BUILD, ClusterTest, Outside, request, wait_until

HELD_CARD = 13


class Rust(ClusterTest):
    SHARED = {"hosts": 3}
    GUEST = "checkout-rust"
    FLAGS = ()

    def setUp(self):
        self.asked = []
        self.issuer = self.enterContext(Outside(is_held=self.note))
        self.pool = self.enterContext(concurrent.futures.ThreadPoolExecutor(20))
        self.url = self.cluster.report(
            "deploy", "shop", BUILD / "languages" / f"{self.GUEST}.wasm", *self.FLAGS,
            f"--env=ISSUER_URL={self.issuer.origin}/ask?x=1", "--allow-call", self.issuer.origin)["url"]
        self.addCleanup(self.cluster.run, "stop", "shop", "--yes")

    def note(self, path, _, body):
        self.asked.append((path, json.loads(body)))
        return json.loads(body)["card"] == HELD_CARD

    def charge(self, card, amount):
        reply = request("POST", f"{self.url}/charge", {"card": card, "amount": amount})
        return reply.status, reply.json

    def approved(self):
        return request("GET", f"{self.url}/approved").json["approved"]

    def test_requests_are_served_while_calls_wait_and_a_call_that_is_never_answered_fails(self):
        held = [self.pool.submit(self.charge, HELD_CARD, 1) for _ in range(19)]
        wait_until("the issuer has them all", lambda: len(self.asked) == len(held))
        self.assertEqual(self.charge(7, 500), (200, {"outcome": "approved", "issuer_status": 200}))
        self.assertEqual(self.asked[-1], ("/ask?x=1", {"card": 7, "amount": 500}))
        for charge in held:
            self.assertEqual(charge.result(), (502, {"outcome": "issuer_failed", "issuer_status": 0}))
        self.assertEqual(self.approved(), 500)

    def test_no_charge_is_lost_or_doubled_by_upgrades_in_their_midst(self):
        upgrades = self.pool.submit(
            lambda: [self.cluster.run("upgrade", "shop", "--discard-memory", f"--env=RELEASE={n}") for n in range(3)])
        charged = 0
        while not upgrades.done():
            for status, _ in self.pool.map(self.charge, [1] * 10, [1] * 10):
                self.assertEqual(status, 200)
                charged += 1
        upgrades.result()
        self.assertEqual((self.approved(), len(self.asked)), (charged, charged))

    def test_the_old_program_goes_on_when_the_new_one_cannot_start(self):
        self.charge(1, 40)
        failed = self.cluster.run("upgrade", "shop", "--discard-memory", BUILD / "guests/payments.wasm",
                                  "--env=ACCOUNTS=none", "--no-listen", check=False)
        self.assertRefused(failed, "the new program exited with status 1")
        self.charge(1, 2)
        self.assertEqual(self.approved(), 42)


class Go(Rust):
    GUEST = "checkout-go"
    FLAGS = ("--listen",)
