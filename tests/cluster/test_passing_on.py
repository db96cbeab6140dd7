"""Any gateway serves any guest, by passing its requests on."""

import collections
import concurrent.futures
import http.client
import signal
import threading

import faults
from harness import ClusterTest, fresh_key, request, wait_until

CENT = {"from": 1, "to": 2, "amount": 1}


class Callers:
    """Clients that send payments with no key through one gateway, each once, until they are left."""

    def __init__(self, url):
        self.url = url
        self.statuses = []
        self.stop = threading.Event()
        self.pool = concurrent.futures.ThreadPoolExecutor(8)
        self.running = []

    def __enter__(self):
        self.running = [self.pool.submit(self.pay) for _ in range(8)]
        self.await_replies()
        return self

    def __exit__(self, *_):
        self.stop.set()
        for each in self.running:
            each.result()
        self.pool.shutdown()

    def pay(self):
        while not self.stop.is_set():
            try:
                self.statuses.append(request("POST", self.url + "/transfer", CENT).status)
            except (OSError, http.client.HTTPException):
                self.statuses.append(0)

    def await_replies(self):
        wanted = self.statuses.count(200) + 40
        wait_until("more payments are made", lambda: self.statuses.count(200) >= wanted)

    def tally(self):
        return collections.Counter(self.statuses)


class PassingOn(ClusterTest):
    SHARED = {"hosts": 7, "gateways": 3, "gateway_for": "bank"}

    def at(self, gateway, guest="shop"):
        return f"{self.cluster.nodes[gateway]['url']}/g/{guest}"

    def deploy(self, name, *arguments):
        """Until every gateway has heard of it. No guest sees a request with an empty key."""
        url = super().deploy(name, *arguments)
        for gateway in self.cluster.ids("g"):
            wait_until(f"{gateway} knows {name}", lambda: request(
                "GET", self.at(gateway, name), headers={"Idempotency-Key": ""}).status in (400, 401, 421))
        return url

    def cents_paid(self):
        return 1_000_000 - self.cluster.insist("shop", "GET", "/balance/1").json["balance"]

    def test_uploads_that_are_dealt_out_over_gateways_wait_for_their_turn(self):
        self.deploy("store", "hello", "--gateway=g1", "--bandwidth-mib=2")
        urls = [self.at(gateway, "store") + "/" for gateway in ("g1", "g2", "g3")] * 8
        wait_until("it serves", lambda: all(request("GET", url).status == 200 for url in urls[:3]))
        with concurrent.futures.ThreadPoolExecutor(len(urls)) as pool:
            statuses = pool.map(lambda url: request("POST", url, b"x" * (384 << 10)).status, urls)
        self.assertEqual(collections.Counter(statuses), {200: len(urls)})

    def test_a_key_and_its_credentials_mean_the_same_at_every_gateway(self):
        self.deploy("shop", "payments", "--gateway=g1")
        key = fresh_key()
        first = request("POST", self.at("g2") + "/transfer", CENT, key, token="a")
        self.assertEqual((first.status, first.headers["Tercet-Gateway"]),
                         (200, self.cluster.nodes["g1"]["url"]))
        for gateway in ("g1", "g3"):
            repeat = request("POST", self.at(gateway) + "/transfer", CENT, key, token="a")
            self.assertEqual((repeat.body, repeat.headers["Idempotent-Replayed"]),
                             (first.body, "true"))
            self.assertEqual("Tercet-Gateway" in repeat.headers, gateway != "g1")
            self.assertProblem(request("POST", self.at(gateway) + "/transfer", CENT, key, "b"), 422)
        early = fresh_key() | {"Prefer": "respond-async"}
        self.assertEqual(request("POST", self.at("g2") + "/transfer", CENT, early).status, 202)
        large = CENT | {"note": "x" * 1_000_000}
        self.assertEqual(request("POST", self.at("g2") + "/transfer", large).json["seq"], 3)

    def test_a_dedicated_gateway_carries_nothing_of_a_strangers(self):
        self.deploy("shop", "payments")
        self.deploy("vault", "payments", "--tenant=bank", "--caller-token=sesame")
        self.deploy("branch", "payments", "--tenant=bank", "--gateway=g1")
        self.assertEqual(self.cluster.guest("vault")["gateway"], "g4")
        self.assertProblem(request("GET", self.at("g4") + "/total"), 421)
        self.assertProblem(request("GET", self.at("g1", "vault") + "/total", token="guess"), 401)
        metrics = self.cluster.metrics("g4")
        for name in ("passed_on", "passed_in"):
            self.assertEqual(metrics[f"tercet_gateway_{name}_total"], 0)
        self.assertEqual(request("GET", self.at("g1", "vault") + "/total", token="sesame").status, 200)
        self.assertEqual(request("GET", self.at("g4", "branch") + "/total").status, 200)

    def test_planned_moves_refuse_nothing(self):
        self.deploy("shop", "payments", "--gateway=g1")
        with Callers(self.at("g1")) as callers:
            for gateway in ("g2", "g3", "g1"):
                self.cluster.run("move", "shop", gateway)
                callers.await_replies()
        self.assertEqual(callers.tally(), {200: self.cents_paid()})

    def test_a_gateway_that_is_stopped_loses_nothing_that_was_passed_to_it(self):
        self.deploy("shop", "payments", "--gateway=g1")
        self.addCleanup(self.cluster.up)
        with Callers(self.at("g2")) as callers:
            self.cluster.kill("g1", how=signal.SIGTERM)
            callers.await_replies()
        self.assertEqual(callers.tally(), {200: self.cents_paid()})

    def test_what_was_passed_to_a_gateway_that_dies_gets_504_and_is_not_sent_again(self):
        self.deploy("shop", "payments", "--gateway=g1")
        self.addCleanup(self.cluster.up)
        with Callers(self.at("g2")) as callers:
            self.cluster.kill("g1")
            callers.await_replies()
        tally = callers.tally()
        self.assertLessEqual(set(tally), {200, 503, 504})
        self.assertIn(self.cents_paid() - tally[200], range(tally[504] + 1))


class UnderLoad(ClusterTest):
    def test_every_reply_by_http2_and_a_hop_is_right_while_gateways_fail(self):
        self.start(hosts=7, gateways=3)
        self.start_load(["h1,h2,h3", "h1,h4,h5"], "--gateway=g1", rate=300,
                        bench_flags=["--http2", "--passed-on"])
        self.assertGreater(self.cluster.metrics("g1")["tercet_gateway_passed_in_total"], 0)
        with faults.paused(self.cluster, "g1"):
            self.load.await_replies(["g2", "g3"])
        with faults.killed(self.cluster, "g2"):
            self.load.await_replies(["g1", "g3"])
        self.verify()


class AGatewayThatIsBehind(ClusterTest):
    def test_a_token_that_was_revoked_meanwhile_does_not_get_through_it(self):
        cluster = self.start(hosts=3, gateways=2)
        old, new = "the-old-token-which-has-leaked", "the-new-token-which-has-not-yet"
        cluster.deploy("shop", "payments", "--gateway=g1", "--caller-token", old)

        def ask(gateway, token):
            return request("GET", cluster.nodes[gateway]["url"] + "/g/shop/total", token=token).status

        wait_until("the other gateway passes requests on", lambda: ask("g2", old) == 200)
        (cluster.folder / "token").write_text(new)
        cluster.run("inject", "g2", "--cut-etcd")
        cluster.run("inject", "c1", "--cut", "both", "--peer", "g2")
        cluster.run("caller-token", "shop", cluster.folder / "token")
        wait_until("the owner has heard", lambda: ask("g1", new) == 200)
        self.assertEqual(ask("g2", old), 503)
