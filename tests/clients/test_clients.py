"""Ordinary clients, unmodified, through nginx and HAProxy as docs/proxies configures them.

`make clients` installs what this needs, and runs it.
"""

import concurrent.futures
import itertools
import json
import os
import pathlib
import signal
import socket
import ssl
import subprocess
import time

from harness import BUILD, ClusterTest, request, wait_until
from marks import quiet
from open_bugs import demand, open_bug
from payers import Curl, H2load, Program
from proxies import PORT, Proxy

HERE = pathlib.Path(__file__).parent
TOKEN = "sk_test_sesame"
NUMBERS_OF_A_PAYER = 100_000

RAISED = {
    "malformed_key": ["StripeInvalidRequestError", 400, "invalid_request_error"],
    "wrong_token": ["StripeAuthenticationError", 401, "authentication_error"],
    "no_such_guest": ["StripeInvalidRequestError", 404, "invalid_request_error"],
    "forgotten_key": ["StripeAPIError", 410, "idempotency_error"],
    "too_long": ["StripeAPIError", 413, "invalid_request_error"],
    "reused_key": ["StripeAPIError", 422, "idempotency_error"],
    "too_fast": ["StripeRateLimitError", 429, "rate_limit_error"],
    "crashed_on_it": ["StripeAPIError", 500, "api_error"],
    "halted_on_it": ["StripeAPIError", 502, "api_error"],
    "halted": ["StripeAPIError", 503, "api_error"],
    "unanswered": ["StripeAPIError", 504, "api_error"],
    "ordinary": None,
}


class Clients(ClusterTest):
    def setUp(self):
        self.start(hosts=9, gateways=3, client_tls=True)
        self.add_guest("shop", "--gateway=g1")
        site = self.cluster.folder / "site"
        self.proxies = {}
        for kind in ("nginx", "haproxy"):
            self.proxies[kind] = Proxy(kind, self.cluster, site)
            self.addCleanup(self.proxies[kind].stop)
        authority = str(site / "ca.crt")
        self.trust = ssl.create_default_context(cafile=authority)
        self.environment = os.environ | {
            "TOKEN": TOKEN, "no_proxy": "*", "NO_PROXY": "*", "SSL_CERT_FILE": authority,
            "CURL_CA_BUNDLE": authority, "NODE_EXTRA_CA_CERTS": authority}

    def add_guest(self, name, *flags):
        self.cluster.run("deploy", name, BUILD / "tests/clients/charges.wasm",
                         f"--host-name={name}.guests.test", f"--caller-token={TOKEN}", *flags)

    def ask(self, proxy, path, method="GET", **options):
        proxy.check_runs()
        try:
            return request(method, proxy.origin + path, tls=self.trust, **options)
        except ConnectionRefusedError:
            return None

    def await_guest(self, name):
        """Until every gateway has heard of it, and both proxies are up."""
        inside = ssl.create_default_context(cafile=self.cluster.folder / "credentials/ca.crt")
        for url in (self.cluster.nodes[gateway]["url"] for gateway in self.cluster.ids("g")):
            wait_until(f"{url} knows {name}",
                       lambda: request("GET", f"{url}/g/{name}/", tls=inside).status == 401)
        for proxy in self.proxies.values():
            wait_until("the proxy is up", lambda: self.ask(proxy, "/health"))

    def counts(self):
        def ask():
            reply = self.ask(self.proxies["haproxy"], "/g/shop/counts", token=TOKEN)
            return reply.status == 200 and reply
        lines = wait_until("the guest gives its counts", ask).body.splitlines()
        return dict(map(int, line.split()) for line in lines)

    def start_payers(self):
        go_program = self.cluster.folder / "pay"
        subprocess.run(["go", "build", "-o", go_program, HERE / "pay.go"], check=True,
                       env=os.environ | {"GOCACHE": str(BUILD.resolve() / "go"), "CGO_ENABLED": "0"})
        firsts = itertools.count(0, NUMBERS_OF_A_PAYER)
        payers = []
        for origin in (proxy.origin for proxy in self.proxies.values()):
            for command in (["node", HERE / "pay.mjs", "fetch"], ["node", HERE / "pay.mjs", "stripe"],
                            [go_program]):
                payers.append(Program(next(firsts), [*command, origin], self.environment))
            payers.append(Curl(next(firsts), origin, self.environment))
            payers.append(H2load(next(firsts), origin, self.environment, self.cluster.folder))
        for payer in payers:
            payer.start()
            self.addCleanup(payer.close)
        return payers

    def test_no_payment_is_lost_or_doubled_while_gateways_are_killed(self):
        self.await_guest("shop")
        payers = self.start_payers()

        def await_progress():
            for payer, before in [(payer, payer.progress()) for payer in payers]:
                wait_until(f"{payer} pays some more", lambda: payer.progress() >= before + 15)

        await_progress()
        self.cluster.kill("g1")
        await_progress()
        self.cluster.kill(*{"g2", "g3"} - {self.cluster.guest("shop")["gateway"]})
        await_progress()
        for payer in payers:
            payer.finish()

        counts = self.counts()
        for payer in payers:
            if isinstance(payer, H2load):
                self.assertIn(counts.pop(payer.number) - len(payer.taken), range(payer.unsure + 1))
            else:
                self.assertEqual({counts.pop(number, 0) for number in payer.taken}, {1}, payer)
        self.assertEqual(counts, {})

    def raised_by(self, kind, cases):
        done = subprocess.run(["node", HERE / "refusals.mjs", self.proxies[kind].origin, kind, *cases],
                              env=self.environment, stdout=subprocess.PIPE, check=True)
        return json.loads(done.stdout)

    def test_stripes_client_raises_an_error_for_each_refusal(self):
        self.add_guest("slow", "--rate-limit=1")
        for kind in self.proxies:
            self.add_guest(kind)
        self.await_guest("haproxy")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            for raised in pool.map(lambda kind: self.raised_by(kind, RAISED), self.proxies):
                self.assertEqual(raised, RAISED)

    def test_a_proxy_sends_nothing_twice_and_answers_as_a_gateway_would(self):
        """The guest never answers these, so they are under way when its gateway is killed."""
        self.await_guest("shop")

        with concurrent.futures.ThreadPoolExecutor(12) as pool:
            waiting = [pool.submit(self.ask, proxy, "/g/shop/v1/refunds", "PUT", token=TOKEN,
                                   body="description=7")
                       for proxy in self.proxies.values() for _ in range(6)]
            wait_until("the guest has them all", lambda: self.counts() == {7: len(waiting)})
            self.cluster.kill("g1")
            for each in waiting:
                self.assertProblem(each.result(), 504)
        self.assertEqual(self.counts(), {7: len(waiting)})

        self.cluster.kill("g2", "g3")
        for kind in self.proxies:
            wait_until(f"{kind} has no gateway", lambda: self.raised_by(kind, ["ordinary"]) ==
                       {"ordinary": ["StripeAPIError", 503, "api_error"]})

    def test_a_later_request_of_a_connection_gets_504_too(self):
        """To close it, or to refuse its stream, would tell the client that it may send it again."""
        self.await_guest("shop")

        def pay_after_another_request(proxy, version):
            common = [version, "-s", "-H", f"Authorization: Bearer {TOKEN}", "-o", "/dev/null"]
            return subprocess.run(
                ["curl", *common, proxy.origin + "/health", "--next", *common, "-w", "%{http_code}",
                 "-d", "description=7", proxy.origin + "/g/shop/v1/refunds"],
                env=self.environment, stdout=subprocess.PIPE, text=True, check=False).stdout

        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            waiting = [pool.submit(pay_after_another_request, proxy, version)
                       for proxy in self.proxies.values() for version in ("--http1.1", "--http2")]
            wait_until("the guest has them all", lambda: self.counts() == {7: len(waiting)})
            self.cluster.kill("g1", "g2", "g3")
            self.assertEqual([each.result() for each in waiting], ["504"] * len(waiting))

    def test_a_client_that_closes_its_sending_half_is_not_told_that_its_payment_was_refused(self):
        self.await_guest("shop")
        for number, (kind, proxy) in enumerate(self.proxies.items()):
            with self.subTest(kind), self.trust.wrap_socket(
                    socket.create_connection((proxy.address, PORT)), server_hostname=proxy.address) as link:
                link.sendall(f"POST /g/shop/v1/refunds HTTP/1.1\r\nHost: shop\r\nAuthorization: Bearer {TOKEN}\r\n"
                             f"Connection: close\r\nContent-Length: 13\r\n\r\ndescription={number}".encode())
                wait_until("the guest has it", lambda: number in self.counts())
                socket.socket.shutdown(link, socket.SHUT_WR)  # The method of SSLSocket would end TLS.
                head, _, body = link.makefile().read().partition("\n\n")
                if head or kind == "haproxy":
                    self.assertEqual((head.split()[1], json.loads(body)["error"]["type"]), ("504", "api_error"))

    @quiet
    def test_a_frozen_gateway_keeps_few_requests_and_none_for_long(self):
        """Its kernel goes on taking requests, on every connection that a proxy has kept."""
        self.await_guest("shop")
        numbers = itertools.count()

        def pay(proxy):
            number = next(numbers)
            return number, self.ask(proxy, "/g/shop/v1/charges", "POST", token=TOKEN, timeout=45,
                                    body=f"description={number}").status

        with concurrent.futures.ThreadPoolExecutor(400) as pool:
            def pay_steadily(seconds):
                """One at a time through each proxy, unless one takes long."""
                sent, until = [], time.monotonic() + seconds
                while time.monotonic() < until:
                    sent += [pool.submit(pay, proxy) for proxy in self.proxies.values()]
                    concurrent.futures.wait(sent[-len(self.proxies):], timeout=0.2)
                return sent

            rush = list(pool.map(pay, [*self.proxies.values()] * 150))  # It leaves connections.
            self.cluster.send(signal.SIGSTOP, "g2")
            self.addCleanup(self.cluster.send, signal.SIGCONT, "g2")
            early, late = pay_steadily(8), pay_steadily(4)
            early, late = [each.result() for each in early], [each.result() for each in late]

        self.assertEqual({status for _, status in rush + late}, {200})
        self.assertLessEqual({status for _, status in early}, {200, 504})
        self.assertLess(sum(status == 504 for _, status in early), len(early) / 6)
        self.assertEqual(self.counts(),
                         {number: 1 for number, status in rush + early + late if status == 200})

    def test_a_gateway_that_refuses_at_once_gets_no_more_than_its_turn(self):
        """It is cut off, and has not heard of the guest. Through the others, requests stay open."""
        self.await_guest("shop")
        self.cluster.run("inject", "g2", "--cut-etcd")
        for controller in self.cluster.ids("c"):
            self.cluster.run("inject", controller, "--cut", "both", "--peer", "g2")
        self.add_guest("late", "--gateway=g1")
        inside = ssl.create_default_context(cafile=self.cluster.folder / "credentials/ca.crt")
        for gateway in ("g1", "g3"):
            url = self.cluster.nodes[gateway]["url"] + "/g/late/counts"
            wait_until(f"{gateway} serves it", lambda: request("GET", url, tls=inside, token=TOKEN).status == 200)

        with concurrent.futures.ThreadPoolExecutor(24) as pool:
            refused = dict.fromkeys(self.proxies, 0)
            for number, kind in enumerate(sorted([*self.proxies] * 12)):
                sent = pool.submit(self.ask, self.proxies[kind], "/g/late/v1/refunds", "POST", token=TOKEN,
                                   body=f"description={number}")
                wait_until("it is refused or taken", lambda: sent.done() or
                           f"{number} 1".encode() in request("GET", url, tls=inside, token=TOKEN).body.splitlines())
                refused[kind] += sent.done()
            self.cluster.kill("g1", "g3")
        self.assertEqual({kind: count for kind, count in refused.items() if count not in range(1, 6)}, {})

    def test_the_largest_body_passes_both_ways(self):
        self.await_guest("shop")
        body = os.urandom(16 << 20)
        for kind, version in itertools.product(self.proxies, ("--http1.1", "--http2")):
            with self.subTest(kind=kind, version=version):
                echoed = subprocess.run(
                    ["curl", version, "-sSf", "--retry", "5", "-H", f"Authorization: Bearer {TOKEN}",
                     "--data-binary", "@-", self.proxies[kind].origin + "/g/shop/echo"],
                    input=body, env=self.environment, stdout=subprocess.PIPE, check=True).stdout
                self.assertTrue(echoed == body, f"{len(echoed)} bytes came back")

    def test_a_slow_reply_passes_if_its_guest_is_listed_or_its_client_asks(self):
        self.add_guest("slow-guest", "--reply-timeout=120s")
        self.add_guest("unlisted", "--reply-timeout=120s")
        headers = {"slow-guest": {}, "unlisted": {"Prefer": "wait=120"}}
        for name in headers:
            self.await_guest(name)

        def ask(name, path):
            return self.ask(self.proxies["nginx"], f"/g/{name}/{path}", token=TOKEN)

        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            waiting = [pool.submit(self.ask, proxy, f"/g/{name}/hold", "POST", token=TOKEN, timeout=150,
                                   headers=dict(headers[name]), body="description=7")
                       for proxy in self.proxies.values() for name in headers]
            for name in headers:
                wait_until(f"{name} has both", lambda: ask(name, "counts").body == b"7 2\n")
            concurrent.futures.wait(waiting, timeout=32)  # Other requests are given up after 30 s.
            for name in headers:
                wait_until(f"{name} answers them", lambda: ask(name, "release").status == 200)
            self.assertEqual([each.result().status for each in waiting], [200] * len(waiting))

    def test_a_slow_guests_timeouts_take_no_gateway_out_of_nginx(self):
        self.add_guest("unlisted", "--reply-timeout=120s")
        for name in ("shop", "unlisted"):
            self.await_guest(name)
        nginx = self.proxies["nginx"]
        with concurrent.futures.ThreadPoolExecutor(9) as pool:
            waiting = [pool.submit(self.ask, nginx, "/g/unlisted/hold", "POST", token=TOKEN, timeout=150,
                                   body="description=7") for _ in range(9)]
        self.assertEqual([each.result().status for each in waiting], [504] * 9)
        self.assertEqual(self.ask(nginx, "/g/shop/counts", token=TOKEN).status, 200)

    def test_a_guest_is_told_its_clients_address_and_not_what_that_claims(self):
        self.await_guest("shop")
        for proxy in self.proxies.values():
            reply = self.ask(proxy, "/g/shop/client", token=TOKEN, headers={"X-Forwarded-For": "192.0.2.44"})
            self.assertEqual(reply.body, b"127.0.0.1")

    def test_a_guest_cannot_have_a_proxy_send_another_request(self):
        self.await_guest("shop")
        for proxy in self.proxies.values():
            self.assertEqual(self.ask(proxy, "/g/shop/redirect", token=TOKEN).body, b"its own")

    def test_a_guests_headers_cannot_have_a_proxy_give_the_gateways_up(self):
        self.await_guest("shop")
        for proxy in self.proxies.values():
            subprocess.run(["curl", "-s", "-H", f"Authorization: Bearer {TOKEN}",
                            *[proxy.origin + "/g/shop/headers"] * 12],
                           env=self.environment, stdout=subprocess.DEVNULL, check=False)
            self.assertEqual(self.ask(proxy, "/g/shop/counts", token=TOKEN).status, 200)

    def status_through(self, kind, path, version):
        return subprocess.run(
            ["curl", version, "-s", "-o", "/dev/null", "-w", "%{http_code}", "-H", f"Authorization: Bearer {TOKEN}",
             self.proxies[kind].origin + path],
            env=self.environment, stdout=subprocess.PIPE, text=True, check=False).stdout

    def test_a_reply_passes_with_as_many_headers_as_a_guest_may_give(self):
        self.await_guest("shop")
        for kind, version in itertools.product(self.proxies, ("--http1.1", "--http2")):
            with self.subTest(kind=kind, version=version):
                self.assertEqual(self.status_through(kind, "/g/shop/headers", version), "200")

    @open_bug
    def test_a_reply_passes_with_a_header_whose_name_has_256_bytes(self):
        self.await_guest("shop")
        self.assertEqual(self.status_through("nginx", "/g/shop/long-name", "--http1.1"), "200")
        demand(self.status_through("haproxy", "/g/shop/long-name", "--http1.1") == "200",
               "HAProxy cannot hold such a name, and answers 504")
