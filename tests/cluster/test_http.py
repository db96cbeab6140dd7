"""Calling a guest over HTTP, and what the example guests answer."""

import concurrent.futures
import http.client
import json
import re
import socket
import subprocess
import time
import urllib.parse

from harness import ClusterTest, fresh_key, request, wait_until
from marks import quiet

TRANSFER = {"from": 1, "to": 2, "amount": 100}


def uuid7(seconds_ago=0):
    digits = f"{int((time.time() - seconds_ago) * 1000):012x}7{time.monotonic_ns() % 4096:03x}"
    return f"{digits[:8]}-{digits[8:12]}-{digits[12:]}-8000-{time.time_ns() % 16**12:012x}"


class Calling(ClusterTest):
    SHARED = {"hosts": 7, "gateways": 2}

    def setUp(self):
        self.url = self.deploy("shop", "payments", "--gateway=g1", "--on=h1,h2,h3")

    def transfer(self, headers=None, url=None, **fields):
        return request("POST", (url or self.url) + "/transfer", TRANSFER | fields, headers)

    def taken(self):
        """How many requests the guest has seen before this one."""
        return request("GET", self.url + "/total").json["seq"] - 1

    def test_one_connection_carries_many_requests(self):
        connection = http.client.HTTPConnection(urllib.parse.urlsplit(self.url).netloc)
        self.addCleanup(connection.close)
        sockets = set()
        for seq in (1, 2, 3):
            connection.request("GET", "/g/shop/total")
            self.assertEqual(json.load(connection.getresponse()), {"seq": seq, "total": 10**9})
            sockets.add(connection.sock)
        self.assertEqual(len(sockets), 1)

    def test_a_repeat_gets_the_first_reply_whether_its_key_is_quoted_or_bare(self):
        key = "k" * 255
        first = self.transfer({"Idempotency-Key": f'"{key}"'})
        repeat = self.transfer({"Idempotency-Key": key})
        self.assertIsNone(first.headers["Idempotent-Replayed"])
        self.assertEqual((repeat.body, repeat.headers["Idempotent-Replayed"]), (first.body, "true"))
        self.assertProblem(self.transfer({"Idempotency-Key": key + "k"}), 400)
        self.assertEqual(self.taken(), 1)

    def test_a_repeat_waits_for_the_first_reply(self):
        key = fresh_key()
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            replies = list(pool.map(lambda _: self.transfer(key, work=80_000_000), range(8)))
        self.assertEqual({(reply.status, reply.json["seq"]) for reply in replies}, {(200, 1)})
        self.assertEqual(sum("Idempotent-Replayed" in reply.headers for reply in replies), 7)

    def test_a_key_with_another_request_gets_422(self):
        key = fresh_key()
        self.transfer(key)
        self.assertProblem(self.transfer(key, amount=1), 422)
        self.assertEqual(self.taken(), 1)

    def test_a_key_with_other_credentials_gets_422_and_is_not_charged_again(self):
        key = fresh_key()
        alice, mallory = key | {"Authorization": "Bearer a"}, key | {"Authorization": "Bearer m"}
        first = self.transfer(alice)
        self.assertEqual(self.transfer(mallory | {"Prefer": "respond-async"}).status, 202)
        for stranger in (mallory, key):
            self.assertProblem(self.transfer(stranger), 422)
        self.assertEqual(self.transfer(alice | {"X-Request-Id": "2"}).body, first.body)
        self.assertEqual(self.taken(), 1)

    def test_a_deployment_says_which_headers_are_credentials(self):
        url = self.deploy("own", "payments", "--credential-header=X-Merchant",
                          "--ignore-header=Authorization")
        first = fresh_key() | {"X-Merchant": "a", "Authorization": "Signature 1"}
        self.transfer(first, url)
        self.assertEqual(self.transfer(first | {"Authorization": "Signature 2"}, url).json["seq"], 1)
        self.assertProblem(self.transfer(first | {"X-Merchant": "m"}, url), 422)

    def test_a_request_without_a_key_is_new_each_time(self):
        self.assertEqual([self.transfer().json["seq"] for _ in range(2)], [1, 2])

    def test_a_forgotten_uuid7_gets_410_and_is_not_charged_again(self):
        self.assertProblem(self.transfer({"Idempotency-Key": uuid7(25 * 3600)}), 410)
        few = self.deploy("few", "payments", "--key-limit=3")
        keys = [{"Idempotency-Key": uuid7(10 - age)} for age in range(5)]
        for key in keys:
            self.assertEqual(self.transfer(key, few).status, 200)
        self.assertProblem(self.transfer(keys[0], few), 410)
        self.assertEqual(self.transfer(keys[-1], few).json["seq"], 5)

    def test_an_ordinary_key_whose_reply_is_gone_gets_410_and_is_not_charged_again(self):
        few = self.deploy("few", "payments", "--key-limit=3")
        keys = [{"Idempotency-Key": f"order-{number}"} for number in range(20)]
        for key in keys:
            self.assertEqual(self.transfer(key, few).status, 200)
        self.assertProblem(self.transfer(keys[0], few), 410)
        self.assertEqual(self.transfer(None, few).json["seq"], 21)

    def test_a_key_is_forgotten_after_its_lifetime(self):
        brief = self.deploy("brief", "payments", "--key-lifetime=1s")
        key = {"Idempotency-Key": uuid7()}
        self.assertEqual(self.transfer(key, brief).status, 200)
        wait_until("the key is forgotten", lambda: self.transfer(key, brief).status == 410)
        self.assertEqual(self.transfer(None, brief).json["seq"], 2)

    def test_respond_async_gets_202_and_a_repeat_gets_the_reply(self):
        key = fresh_key()
        self.assertEqual(self.transfer(key | {"Prefer": "respond-async"}).status, 202)
        self.assertEqual(self.transfer(key).json,
                         {"seq": 1, "from_balance": 999_900, "to_balance": 1_000_100})

    def test_an_unknown_guest_gets_404(self):
        self.assertProblem(request("GET", self.url + "-not/total"), 404)

    def test_a_body_may_have_16_mebibytes_and_no_more(self):
        body = json.dumps(TRANSFER).ljust(16 << 20)
        self.assertEqual(request("POST", self.url + "/transfer", body).status, 200)
        self.assertProblem(request("POST", self.url + "/transfer", body + " "), 413)

    def test_garbage_on_any_port_disturbs_nobody(self):
        gateway, host = self.cluster.nodes["g1"], self.cluster.nodes["h1"]
        for address in (gateway["url"], gateway["admin_url"], "//" + host["address"]):
            parts = urllib.parse.urlsplit(address)
            with socket.create_connection((parts.hostname, parts.port), timeout=30) as connection:
                connection.sendall(b"\xff\x00 garbage\r\n\r\n" * 8)
                if parts.scheme:
                    self.assertIn(b" 400 ", connection.recv(4096))
        self.assertEqual(self.transfer().json["seq"], 1)

    def test_requests_over_the_rate_limit_get_429_and_are_not_delivered(self):
        limited = self.deploy("limited", "payments", "--rate-limit=5")
        replies = [self.transfer(None, limited) for _ in range(60)]
        refused = [reply for reply in replies if reply.status != 200]
        self.assertTrue(refused)
        for reply in refused:
            self.assertProblem(reply, 429)
            self.assertGreaterEqual(int(reply.headers["Retry-After"]), 1)
        self.assertEqual(self.cluster.insist("limited", "GET", "/total").json["seq"],
                         len(replies) - len(refused) + 1)

    def test_large_requests_over_the_allowance_of_bytes_wait_and_are_all_served(self):
        narrow = self.deploy("narrow", "probe", "--bandwidth-mib=2")
        began = time.monotonic()
        with concurrent.futures.ThreadPoolExecutor(6) as pool:
            replies = list(pool.map(lambda _: request("POST", narrow, "x" * 2**20), range(6)))
        self.assertEqual([reply.status for reply in replies], [200] * 6)
        self.assertGreater(time.monotonic() - began, 2, "two pass at once, and then two a second")

    def test_a_payment_is_authorized_captured_refunded_or_voided(self):
        url = self.deploy("small", "payments", "--env", "ACCOUNTS=3", "--env", "BALANCE=50")
        hold = {"account": 0, "merchant": 2, "amount": 30, "note": ["ignored"]}
        script = [
            ("/authorize", hold, 200, {"payment": 1, "balance": 20}),
            ("/balance/0", None, 200, {"balance": 20, "held": 30}),
            ("/total", None, 200, {"total": 150}),
            ("/authorize", hold, 402, {}),
            ("/refund", {"payment": 1}, 409, {}),
            ("/capture", {"payment": 1}, 200, {"balance": 20, "merchant_balance": 80}),
            ("/refund", {"payment": 1}, 200, {"balance": 50, "merchant_balance": 50}),
            ("/authorize", hold, 200, {"payment": 2}),
            ("/void", {"payment": 2}, 200, {"balance": 50, "merchant_balance": 50}),
            ("/void", {"payment": 3}, 404, {}),
            ("/balance/3", None, 404, {}),
            ("/transfer", "{", 400, {}),
        ]
        for seq, (path, body, status, fields) in enumerate(script, 1):
            reply = request("POST" if body else "GET", url + path, body)
            self.assertEqual((reply.status, reply.json),
                             (status, reply.json | fields | {"seq": seq}), path)

    def test_the_probe_sees_its_clock_advance_under_every_timing_and_release(self):
        for flag in ("--timing=anchored", "--timing=paper", "--timing=none", "--release=scheduled"):
            with self.subTest(flag):
                url = self.cluster.deploy("probe", "probe", flag)
                first, second = (request("PUT", url + "/any").json for _ in range(2))
                seats = self.cluster.seats("probe")
                self.cluster.run("stop", "probe", "--yes")
                self.assertEqual((first["seq"], second["seq"]), (1, 2))
                self.assertLess(first["now_ns"], second["now_ns"])
                self.assertEqual(len(seats), 1 if flag == "--timing=none" else 3)

    @quiet
    def test_a_spinner_on_each_host_does_not_hold_up_payments(self):
        # A scheduled reply also waits for the leak meter, which any stall of the machine charges.
        url = self.deploy("prompt", "payments", "--release=at-once")

        def median_latency():
            latencies = []
            for _ in range(101):
                began = time.monotonic()
                self.assertEqual(self.transfer(url=url).status, 200)
                latencies.append(time.monotonic() - began)
            return sorted(latencies)[50]

        alone = median_latency()
        # One copy each: more, on other hosts, would only take the test machine's few cores.
        for host in self.cluster.seats("prompt"):
            self.deploy(f"spinner-{host}", "spinner", "--timing=none", "--on", host)
        self.assertLess(median_latency(), 2 * alone)
        self.assertEqual({guest["state"] for guest in self.cluster.status()["guests"]}, {"serving"})

    def test_curl_works_unmodified_through_any_gateway(self):
        other = self.cluster.nodes["g2"]["url"] + "/g/shop/transfer"
        body = json.dumps(TRANSFER).ljust(5000)
        for seq, flags in enumerate(([], ["-H", "Transfer-Encoding: chunked"],
                                     ["-H", "Expect: 100-continue"], ["--http1.0"]), 1):
            printed = subprocess.check_output(["curl", "-sSL", "-d", body, *flags, other])
            self.assertEqual(json.loads(printed)["seq"], seq)

    def test_wrk_works_unmodified(self):
        printed = subprocess.check_output(["wrk", "-t1", "-c16", "-d1s", "--timeout=30s",
                                           self.url + "/balance/1"], text=True)
        self.assertNotRegex(printed, "Non-2xx|Socket errors")
        counted = int(re.search(r"(\d+) requests in", printed)[1])
        self.assertGreater(counted, 0)
        self.assertIn(self.taken() - counted, range(16 + 1))
