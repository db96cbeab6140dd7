"""A guest's calls to the outside, across a restart and when the guest retries."""

import collections

from harness import ClusterTest, Outside, wait_until


class Calls(ClusterTest):
    def setUp(self):
        self.keys = {path: collections.Counter() for path in ("/fast", "/slow", "/second")}
        self.start(hosts=3)
        self.outside = self.enterContext(Outside(is_held=self.count_call))

    def count_call(self, path, key, _):
        """Holds every call to /slow, and the first with each key to /second."""
        self.keys[path][key] += 1
        return path == "/slow" or (path == "/second" and self.keys[path][key] == 1)

    def await_answers(self, count):
        def outcomes():
            return self.cluster.insist("shop", "GET", "/").json
        wait_until(f"{count} calls have ended", lambda: sum(outcomes().values()) >= count)
        self.assertEqual(outcomes(), {"answered": count, "failed": 0})

    def test_after_a_power_cut_only_the_open_call_is_sent_again(self):
        origin, fast = self.outside.origin, 4500
        self.cluster.deploy("shop", "dialler", f"--env=ORIGIN={origin}", f"--env=CALLS={fast}",
                            "--allow-call", origin)
        self.cluster.insist("shop", "POST", "/dial")
        self.await_answers(fast)
        self.cluster.kill("g1", "h1", "h2", "h3")
        self.outside.answering.set()
        self.cluster.up()
        self.await_answers(fast + 1)
        self.assertEqual(list(self.keys["/slow"].values()), [2])
        self.assertEqual(collections.Counter(self.keys["/fast"].values()), {1: fast})

    def test_a_guest_that_retries_after_a_timeout_shows_the_bank_one_key(self):
        origin = self.outside.origin
        self.cluster.deploy("shop", "checkout", f"--env=ISSUER_URL={origin}/second",
                            "--env=TIMEOUT_MS=1000", "--env=ATTEMPTS=10", "--allow-call", origin)
        reply = self.cluster.insist("shop", "POST", "/charge", {"card": 1, "amount": 5})
        self.assertEqual(reply.status, 200)
        self.assertEqual(len(self.keys["/second"]), 1)
