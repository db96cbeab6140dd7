"""A guest's calls to the outside, across a restart and when the guest retries."""

import collections
import signal
import time

from harness import ClusterTest, Outside, fresh_key, wait_until, wasm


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
                            "--allow-call", origin, "--idempotent-origin", origin)
        self.cluster.insist("shop", "POST", "/dial")
        self.await_answers(fast)
        self.cluster.kill("g1", "h1", "h2", "h3")
        self.outside.answering.set()
        self.cluster.up()
        self.await_answers(fast + 1)
        self.assertEqual(list(self.keys["/slow"].values()), [2])
        self.assertEqual(collections.Counter(self.keys["/fast"].values()), {1: fast})

    def test_by_default_a_power_cut_sends_no_call_again_and_each_gets_one_result(self):
        origin, fast = self.outside.origin, 4500
        self.cluster.deploy("shop", "dialler", f"--env=ORIGIN={origin}", f"--env=CALLS={fast}", "--allow-call", origin)
        self.cluster.insist("shop", "POST", "/dial")
        wait_until("calls are under way", lambda: self.keys["/slow"] and len(self.keys["/fast"]) > 500)
        self.cluster.kill("g1", "h1", "h2", "h3")
        self.cluster.up()
        wait_until("all have ended", lambda: sum(self.cluster.insist("shop", "GET", "/").json.values()) > fast)
        outcomes = self.cluster.insist("shop", "GET", "/").json
        self.assertEqual(sum(outcomes.values()), fast + 1)
        self.assertIn(outcomes["failed"], range(1, 33), "the guest has at most 32 open")
        self.assertLessEqual(outcomes["answered"], len(self.keys["/fast"]))
        self.assertEqual({*self.keys["/fast"].values(), *self.keys["/slow"].values()}, {1})

    def test_a_guest_that_retries_after_a_timeout_shows_the_bank_one_key(self):
        origin = self.outside.origin
        self.cluster.deploy("shop", "checkout", f"--env=ISSUER_URL={origin}/second",
                            "--env=TIMEOUT_MS=1000", "--env=ATTEMPTS=10", "--allow-call", origin)
        reply = self.cluster.insist("shop", "POST", "/charge", {"card": 1, "amount": 5})
        self.assertEqual(reply.status, 200)
        self.assertEqual(len(self.keys["/second"]), 1)


class CallsThatChangeGateway(ClusterTest):
    def setUp(self):
        self.start(hosts=3, gateways=2)
        self.keys = []
        self.outside = self.enterContext(Outside(is_held=lambda _, key, __: not self.keys.append(key)))

    def test_a_card_is_not_declined_because_the_bank_is_still_at_work_on_the_first_sending(self):
        bank, keys = self.outside, self.keys

        class Handler(Outside.Handler):
            def do_POST(self):
                if not keys or bank.answering.is_set():
                    super().do_POST()
                    return
                self.rfile.read(int(self.headers["Content-Length"]))
                self.wfile.write(b"HTTP/1.1 409 Conflict\r\nContent-Length: 0\r\n\r\n")
                keys.append(self.headers["Idempotency-Key"])

        bank.RequestHandlerClass = Handler
        self.cluster.deploy("shop", "checkout", f"--env=ISSUER_URL={bank.origin}/", "--gateway=g1",
                            "--env=TIMEOUT_MS=60000", "--allow-call", bank.origin, "--idempotent-origin", bank.origin)
        key = fresh_key()

        def charge(headers):
            return self.cluster.insist("shop", "POST", "/charge", {"card": 1, "amount": 5}, headers)

        self.assertEqual(charge({**key, "Prefer": "respond-async"}).status, 202)
        wait_until("the bank is at work", lambda: self.keys)
        self.cluster.kill("g1")
        wait_until("the bank has answered 409", lambda: len(self.keys) > 1)
        bank.answering.set()
        wait_until("the charge has ended", lambda: charge(key).status != 409)
        self.assertEqual(charge(key).status, 200)
        self.assertEqual(len(set(self.keys)), 1)

    def start_charge_at_a_bank_that_says(self, status, timeout_ms, honours_keys=True):
        """The bank holds the first sending. Returns a function that gives the call's status."""
        bank, key = self.outside, fresh_key()

        class Handler(Outside.Handler):
            def send_response(self, code, message=None):
                super().send_response(status)

        def is_first(_, sent_key, __):
            self.keys.append(sent_key)
            return len(self.keys) == 1

        def charge(headers):
            return self.cluster.insist("shop", "POST", "/charge", {"card": 1, "amount": 5}, headers)

        def outcome():
            wait_until("the charge has ended", lambda: charge(key).status != 409)
            return charge(key).json

        bank.RequestHandlerClass, bank.is_held = Handler, is_first
        self.cluster.deploy("shop", "checkout", f"--env=ISSUER_URL={bank.origin}/", "--gateway=g1",
                            f"--env=TIMEOUT_MS={timeout_ms}", "--allow-call", bank.origin,
                            *(["--idempotent-origin", bank.origin] if honours_keys else []))
        self.assertEqual(charge(key | {"Prefer": "respond-async"}).status, 202)
        wait_until("the bank is at work", lambda: self.keys)
        return outcome

    def test_a_call_that_is_open_at_a_move_gets_its_true_409_and_is_sent_once(self):
        outcome = self.start_charge_at_a_bank_that_says(409, 60000)
        for gateway in ("g2", "g1", "g2"):
            self.cluster.run("move", "shop", gateway)
        self.outside.answering.set()
        self.assertEqual(outcome(), {"outcome": "issuer_failed", "issuer_status": 409})
        self.assertEqual(len(self.keys), 1)

    def test_a_gateway_that_is_stopped_stays_until_it_has_handed_its_results_over(self):
        outcome = self.start_charge_at_a_bank_that_says(200, 60000, honours_keys=False)
        self.cluster.send(signal.SIGTERM, "g1")
        wait_until("the guest has moved", lambda: self.cluster.guest("shop")["gateway"] == "g2")
        time.sleep(3)  # Longer than a gateway with no calls takes to stop.
        self.outside.answering.set()
        self.cluster.await_exit("g1")
        self.assertEqual(outcome()["outcome"], "approved")
        self.assertEqual(len(self.keys), 1)

    def test_by_default_a_call_that_is_open_when_its_gateway_dies_is_not_sent_again(self):
        outcome = self.start_charge_at_a_bank_that_says(200, 60000, honours_keys=False)
        self.cluster.kill("g1")
        self.assertEqual(outcome(), {"outcome": "issuer_failed", "issuer_status": 0})
        self.assertEqual(len(self.keys), 1)

    def test_an_idempotent_origin_must_be_an_allowed_one(self):
        flags = "--allow-call", self.outside.origin, "--idempotent-origin", "http://127.0.0.1:9"
        self.assertRefused(self.cluster.run("deploy", "shop", wasm("dialler"), *flags, check=False), "--allow-call")

    def test_a_call_that_is_open_when_its_gateway_dies_has_no_known_outcome_if_each_repeat_is_refused(self):
        outcome = self.start_charge_at_a_bank_that_says(409, 15000)
        self.cluster.kill("g1")
        # The bank may as well be still at work, so the card is not said to be declined.
        self.assertEqual(outcome(), {"outcome": "issuer_failed", "issuer_status": 0})
        self.assertGreater(len(self.keys), 2, "the new gateway did not send it, or not again")
        self.assertEqual(len(set(self.keys)), 1)

    def test_a_call_that_was_open_when_an_upgrade_took_its_origin_away_gets_its_result(self):
        self.check_call_that_is_open_across("http://127.0.0.1:9")

    def test_so_does_one_that_is_open_across_two_upgrades(self):
        self.check_call_that_is_open_across("http://127.0.0.1:9", "http://127.0.0.1:8")

    def check_call_that_is_open_across(self, *origins):
        cluster, origin = self.cluster, self.outside.origin
        cluster.deploy("shop", "dialler", f"--env=ORIGIN={origin}", "--gateway=g1",
                       "--allow-call", origin)

        def outcomes_after(count):
            wait_until(f"{count} calls have ended",
                       lambda: sum(cluster.insist("shop", "GET", "/").json.values()) == count)
            return cluster.insist("shop", "GET", "/").json

        cluster.insist("shop", "POST", "/dial")
        wait_until("the call has come", lambda: self.keys)
        for allowed in origins:
            cluster.run("upgrade", "shop", "--allow-call", allowed)
        cluster.run("move", "shop", "g2")
        self.outside.answering.set()
        self.assertEqual(outcomes_after(1), {"answered": 1, "failed": 0})
        cluster.insist("shop", "POST", "/dial")
        self.assertEqual(outcomes_after(2), {"answered": 1, "failed": 1})
