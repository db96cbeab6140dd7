"""A key can be refused after a 202, or though its request is a true repeat. Each refusal says what is so, and doubles nothing."""

from harness import ClusterTest, fresh_key, wait_until


class KeyRefusals(ClusterTest):
    def setUp(self):
        self.start(hosts=3).deploy("shop", "clerk")
        self.key = fresh_key()

    def pay(self, body=None, headers=None):
        return self.cluster.insist("shop", "POST", "/pay", body, self.key | (headers or {}))

    def assert_paid_once(self):
        self.assertEqual(self.cluster.insist("shop", "POST", "/pay", None, fresh_key()).body, b"2")

    def assert_warns(self, refusal):
        self.assertProblem(refusal, 422)
        self.assertRegex(refusal.json["detail"], "not carried out now.*look up its outcome: a new key could carry it out twice")

    def test_a_form_with_a_new_boundary_is_told_that_its_first_try_stands(self):
        self.assertEqual(self.pay("--first").status, 200)
        self.assert_warns(self.pay("--second"))
        self.assertIn("Idempotent-Replayed", self.pay("--first").headers)
        self.assert_paid_once()

    def test_a_repeat_with_a_refreshed_token_is_refused_and_the_old_token_gets_the_reply(self):
        self.assertEqual(self.pay(headers={"Authorization": "Bearer old"}).status, 200)
        self.assert_warns(self.pay(headers={"Authorization": "Bearer refreshed"}))
        self.assertIn("Idempotent-Replayed", self.pay(headers={"Authorization": "Bearer old"}).headers)
        self.assert_paid_once()

    def test_a_202_in_a_pause_says_that_a_repeat_gives_the_verdict_and_so_it_does(self):
        self.assertEqual(self.pay("first").status, 200)
        self.cluster.kill("h1")
        wait_until("it is paused", lambda: self.cluster.guest("shop")["state"] == "paused")
        saved = self.pay("second", {"Prefer": "respond-async"})
        self.assertEqual(saved.status, 202)
        self.assertIn(b"may yet be refused", saved.body)
        self.cluster.up()
        self.assert_warns(self.pay("second"))
        self.assert_paid_once()
