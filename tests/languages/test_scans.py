"""A scan of the store lets other requests in, and sees one state of it all the same. The guests are in scans/."""

from concurrent.futures import ThreadPoolExecutor

from harness import BUILD, ClusterTest, fresh_key, wait_until

ROWS = 10_000


class Scans(ClusterTest):
    def check(self, guest, *flags):
        cluster = self.start(hosts=3)
        cluster.run("deploy", "books", BUILD / f"languages/{guest}.wasm", *flags)

        def ask(path):
            reply = cluster.insist("books", "POST", path)
            self.assertEqual(reply.status, 200)
            return [int(word) for word in reply.body.split()]

        def count_pings_in_a_scan():
            with ThreadPoolExecutor() as pool:
                scan = pool.submit(ask, "/scan")
                while not scan.done():
                    ask("/ping")
            size, pings = scan.result()
            self.assertEqual(size, 3 * ROWS)
            return pings

        for _ in range(ROWS // 500):
            ask("/fill")
        wait_until("a request is served during a scan", count_pings_in_a_scan)
        ask("/purge")
        kept = sum(not "2" <= str(row) <= "4" for row in range(ROWS))
        self.assertEqual(ask("/scan")[0], 3 * kept)

    def test_go(self):
        self.check("scans-go", "--listen")

    def test_javascript(self):
        self.check("scans-js")

    def test_rust_sees_what_its_visitor_writes_ahead(self):
        cluster = self.start(hosts=3)
        cluster.run("deploy", "books", BUILD / "languages/scans-rust.wasm")
        for _ in range(2):
            cluster.insist("books", "POST", "/fill")
        self.assertEqual(cluster.insist("books", "POST", "/carry").body, b"13 0")

    def test_rust(self):
        self.check("scans-rust")


class ScansBesideWrites(ClusterTest):
    """Each route has a job commit for as long as its scan lasts, and replies last how often it did."""

    def ask(self, path):
        reply = self.cluster.insist("books", "POST", path, None, fresh_key())
        self.assertEqual(reply.status, 200, reply.body)
        return [int(word) for word in reply.body.split()]

    def fill(self, guest, *flags):
        self.cluster.run("deploy", "books", BUILD / f"languages/{guest}.wasm", *flags)
        for _ in range(ROWS // 500):
            self.ask("/fill")

    def check_reader(self, *deployment):
        self.start(hosts=3)
        self.fill(*deployment)
        keys, size, moves = self.ask("/audit")
        self.assertEqual((keys, size), (ROWS, 3 * ROWS))
        self.assertGreater(moves, 3)
        self.assertEqual(self.ask("/overtaken"), [1])

    def check(self, *deployment):
        self.check_reader(*deployment)
        self.cluster.run("stop", "books", "--yes")
        self.fill(*deployment)
        count, others = self.ask("/tally")
        self.assertEqual(count, others + 1, "a write of the scan undid those of others")
        self.assertGreater(others, 3)

    def test_c(self):
        self.check_reader("scans-c")

    def test_go(self):
        self.check("scans-go", "--listen")

    def test_javascript(self):
        self.check("scans-js")

    def test_rust(self):
        self.check("scans-rust")
