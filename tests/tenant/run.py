"""`tercet run`, from outside."""

import http.server
import json
import pathlib
import subprocess
import sys
import threading
import time
import unittest
import urllib.error
import urllib.request

BUILD = pathlib.Path(sys.argv.pop(1))


class Issuer(http.server.BaseHTTPRequestHandler):
    """Approves amounts below 100."""

    def do_POST(self):
        charge = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(200 if charge["amount"] < 100 else 402)
        self.send_header("Content-Length", "0")
        self.end_headers()


def ask(url, body=None, headers=None):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        response = direct.open(
            urllib.request.Request(url, body and json.dumps(body).encode(), headers or {}),
            timeout=60)
    except urllib.error.HTTPError as refusal:
        response = refusal
    with response:
        return response.status, json.load(response)


def command(guest, *options):
    return [BUILD / "tercet", "run", BUILD / f"guests/{guest}.wasm", "--port", "0", *options]


class Run(unittest.TestCase):
    def serve(self, guest, *options):
        process = subprocess.Popen(command(guest, *options), stdout=subprocess.PIPE, text=True)
        self.enterContext(process)
        self.addCleanup(process.terminate)
        return process, process.stdout.readline().split()[-1]

    def test_serves_with_or_without_the_guests_prefix(self):
        _, url = self.serve("payments", "--env", "BALANCE=50")
        self.assertEqual(ask(url + "/transfer", {"from": 1, "to": 2, "amount": 20}),
                         (200, {"seq": 1, "from_balance": 30, "to_balance": 70}))
        self.assertEqual(ask(url.removesuffix("/g/payments") + "/balance/2"),
                         (200, {"seq": 2, "balance": 70, "held": 0}))

    def test_refuses_a_known_key_with_other_credentials(self):
        _, url = self.serve("probe", "--credential-header", "X-Merchant")
        statuses = [ask(url + "/", headers={"Idempotency-Key": "k", "X-Merchant": merchant})[0]
                    for merchant in ("a", "m", "a")]
        self.assertEqual(statuses, [200, 422, 200])

    def test_a_waiting_guests_clock_follows_the_real_one(self):
        _, url = self.serve("probe")
        before = time.monotonic_ns()
        first = ask(url + "/")[1]["now_ns"]
        time.sleep(0.1)
        passed = ask(url + "/")[1]["now_ns"] - first
        self.assertTrue(99e6 < passed < time.monotonic_ns() - before, passed)

    def test_calls_only_where_it_is_allowed_to(self):
        issuer = self.enterContext(http.server.HTTPServer(("127.0.0.1", 0), Issuer))
        threading.Thread(target=issuer.serve_forever).start()
        self.addCleanup(issuer.shutdown)
        origin = f"http://127.0.0.1:{issuer.server_port}"
        options = ["--env", f"ISSUER_URL={origin}/ask", "--env", "TIMEOUT_MS=9000"]

        _, url = self.serve("checkout", *options, "--allow-call", origin)
        self.assertEqual(ask(url + "/charge", {"card": 1, "amount": 99})[0], 200)
        self.assertEqual(ask(url + "/charge", {"card": 1, "amount": 100})[0], 402)
        _, url = self.serve("checkout", *options)
        self.assertEqual(ask(url + "/charge", {"card": 1, "amount": 99})[0], 502)

    def test_a_guest_that_never_waits_leaves_it_responsive(self):
        process, url = self.serve("spinner")
        self.assertEqual(ask(url + "s/")[0], 404)
        process.terminate()
        self.assertEqual(process.wait(timeout=60), 0)

    def test_fails_with_the_guest_and_shows_its_log(self):
        result = subprocess.run(command("payments", "--env", "ACCOUNTS=0"),
                                capture_output=True, text=True, timeout=60)
        self.assertEqual(result.returncode, 1)
        self.assertIn("ACCOUNTS is not", result.stdout)
        self.assertIn("exited with status 1", result.stderr)


if __name__ == "__main__":
    unittest.main()
