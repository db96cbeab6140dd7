"""The ledger in each language is the payments guest, as far as a client can tell."""

from harness import BUILD, ClusterTest, Load, request

REQUESTS = [
    ("POST", "/transfer", '{"from":1,"to":2,"amount":5,"other":[{"from":3}]}'),
    ("POST", "/transfer?x", '{"from":2,"to":2,"amount":5}'),
    ("POST", "/transfer", '{"from":1,"to":2,"amount":1000000}'),
    ("POST", "/transfer", '{"from":1,"to":1000,"amount":5}'),
    ("POST", "/transfer", '{"from":1,"to":2,"amount":0}'),
    ("POST", "/transfer", '{"from":1,"amount":5}'),
    ("POST", "/transfer", '{"from":-1,"to":2,"amount":5}'),
    ("POST", "/transfer", '{"from":1,"to":2,"amount":5}]'),
    ("GET", "/transfer", None),
    ("POST", "/authorize", '{"account":3,"merchant":4,"amount":70}'),
    ("POST", "/authorize", '{"account":5,"merchant":5,"amount":9}'),
    ("GET", "/balance/3", None),
    *(("POST", path, f'{{"payment":{number}}}') for number in range(4)
      for path in ("/refund", "/capture", "/void", "/refund")),
    ("GET", "/balance/x", None),
    ("POST", "/total", ""),
    ("GET", "/total", None),
    ("GET", "/nowhere", None),
]


class Ledgers(ClusterTest):
    def answers(self, name):
        url = self.cluster.guest(name)["url"]
        replies = (request(method, url + path, body) for method, path, body in REQUESTS)
        return [(reply.status, reply.headers["Content-Type"], reply.body) for reply in replies]

    def check(self, guest, *flags):
        module = BUILD / "languages" / f"{guest}.wasm"
        cluster = self.start(hosts=6, gateways=2)
        cluster.deploy("model")
        cluster.run("deploy", "ledger", module, *flags)
        self.assertEqual(self.answers("ledger"), self.answers("model"))
        cluster.run("backup", "ledger", cluster.folder / "backup")
        cluster.run("stop", "ledger", "--yes")
        cluster.run("restore", "ledger", cluster.folder / "backup")
        self.assertEqual(self.answers("ledger"), self.answers("model"))
        for name in ("ledger", "model"):
            cluster.run("stop", name, "--yes")

        self.load = Load(cluster, ["h1,h2,h3"], "--env=ACCOUNTS=50", *flags, module=module, rate=150,
                         bench_flags=["--bodies=500"])
        self.addCleanup(self.load.close)
        self.load.await_replies()
        cluster.kill("h1")
        self.load.await_replies()
        cluster.run("upgrade", "load-1", "--env=RELEASE=2", "--discard-memory")
        self.load.await_replies()
        # From here on the vote needs the replica that was built from a snapshot.
        cluster.await_whole()
        cluster.kill("h2")
        self.load.await_replies()
        cluster.kill(cluster.guest("load-1")["gateway"])
        self.verify()

    def test_a_ledger_in_the_store_goes_on_in_another_language_without_saving(self):
        cluster = self.start(hosts=5, gateways=1)
        cluster.deploy("model")
        cluster.run("deploy", "ledger", BUILD / "languages/ledger-rust.wasm")
        for guest, flag in (("go", "--listen"), ("hono", "--no-listen"), ("js", "--no-listen"), ("rust", "--no-listen")):
            self.assertEqual(self.answers("ledger"), self.answers("model"))
            cluster.run("upgrade", "ledger", BUILD / f"languages/ledger-{guest}.wasm", flag, "--force")
        self.assertEqual(self.answers("ledger"), self.answers("model"))

    def test_go(self):
        self.check("ledger-go", "--listen")

    def test_go_with_the_server_of_net_http(self):
        self.check("ledger-go-stock", "--listen")

    def test_rust(self):
        self.check("ledger-rust")

    def test_sqlite(self):
        self.check("ledger-sqlite", "--restart-on-crash")

    def test_hono(self):
        self.check("ledger-hono")
