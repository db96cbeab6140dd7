"""Each SDK's usual client reaches another guest of its tenant. tests/cluster/test_siblings.py has C."""

from harness import BUILD, ClusterTest


class CallsBetweenGuests(ClusterTest):
    def test_rust_go_and_javascript_each_book_an_order(self):
        self.start(hosts=6).deploy("books", "trader")
        for order, (guest, *flags) in enumerate((["checkout-rust"], ["checkout-go", "--listen"], ["javascript"])):
            url = f"http://books.tercet/book/{order}"
            self.cluster.run("deploy", "shop", BUILD / "languages" / f"{guest}.wasm", *flags, f"--env=ISSUER_URL={url}",
                             "--allow-call=http://books.tercet")
            if guest == "javascript":
                self.assertEqual(self.cluster.insist("shop", "GET", f"/limited?how=signal&ms=60000&url={url}").body, b"200")
            else:
                self.assertEqual(self.cluster.insist("shop", "POST", "/charge", {"card": 1, "amount": 2}).status, 200)
            self.cluster.run("stop", "shop", "--yes")
        self.assertEqual(self.cluster.insist("books", "GET", "/books").body, b"3 0")
