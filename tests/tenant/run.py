"""`tercet run` and `tercet new`, from outside."""

import http.server
import json
import pathlib
import subprocess
import sys
import tempfile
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

    def profile_of(self, guest, *options):
        process, url = self.serve(guest, "--profile", "--json", *options)
        clocks = [ask(url + "/miss/20000")[1]["spent_ns"] for _ in range(20)]
        process.terminate()
        return json.load(process.stdout), clocks

    def test_the_profile_names_where_the_clock_went_and_does_not_move_it(self):
        profile, spans = self.profile_of("spy", "--env", "CYCLE_MIB=4", "--seed", "1")
        _, url = self.serve("spy", "--env", "CYCLE_MIB=4", "--seed", "1")
        for span in spans:
            self.assertAlmostEqual(ask(url + "/miss/20000")[1]["spent_ns"], span, delta=span / 100)
        self.assertEqual(profile["requests"], 20)
        self.assertAlmostEqual(profile["instructions"] / 0.832, sum(spans), delta=sum(spans) / 20)
        self.assertAlmostEqual(sum(function["own"] for function in profile["functions"]),
                               profile["instructions"], delta=5000)

    def test_the_profile_tells_a_function_from_those_that_it_calls(self):
        command_line = [BUILD / "tercet", "run", BUILD / "tests/tenant/thirds.wasm", "--port", "0",
                        "--profile", "--json"]
        printed = subprocess.run(command_line, capture_output=True, text=True, check=True).stdout
        profile = json.loads(printed.partition("\n")[2])
        shares = {function["name"]: [round(function[part] / profile["instructions"], 1) for part in ("own", "total")]
                  for function in profile["functions"]}
        self.assertEqual((shares["leaf"], shares["branch"]), ([0.7, 0.7], [0.3, 1]))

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


class New(unittest.TestCase):
    def test_it_overwrites_nothing_and_takes_only_a_guests_name(self):
        folder = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        (folder / "shop").mkdir()
        (folder / "shop/main.c").write_text("mine")
        for name, complaint in (("shop", "exists already"), ("my shop", "name must be")):
            done = subprocess.run([BUILD / "tercet", "new", folder / name], capture_output=True, text=True)
            self.assertIn(complaint, done.stderr)
        self.assertEqual([path.read_text() for path in folder.glob("*/*")], ["mine"])


if __name__ == "__main__":
    unittest.main()
