"""Bugs of the store that are still open. See tests/cluster/open_bugs.py."""

from harness import BUILD, ClusterTest, Outside
from open_bugs import demand, open_bug


class LargeReceipts(Outside.Handler):
    def do_POST(self):
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 300000\r\n\r\n" + bytes(300_000))


class OpenStore(ClusterTest):
    @open_bug
    def test_charges_are_booked_though_their_handler_waits_for_other_calls_first(self):
        bank = self.enterContext(Outside(is_held=None))
        bank.RequestHandlerClass = LargeReceipts
        cluster = self.start(hosts=3)
        cluster.run("deploy", "shop", BUILD / "languages/gatherer.wasm", "--data-mib=2", f"--env=BANK={bank.origin}/",
                    "--allow-call", bank.origin)
        booked = int(cluster.insist("shop", "POST", "/charge").body)
        demand(booked == 10, f"10 cards were charged, and {booked} booked")

    @open_bug
    def test_a_full_store_can_send_the_records_that_it_would_then_delete_though_no_call_says_so(self):
        partner = self.enterContext(Outside(is_held=lambda *_: False))
        cluster = self.start(hosts=3)
        cluster.run("deploy", "shop", BUILD / "languages/javascript.wasm", "--data-mib=2", "--allow-call", partner.origin)
        self.assertEqual(cluster.insist("shop", "POST", f"/sendAndDelete?url={partner.origin}/").json, "sent")
        self.assertEqual(cluster.insist("shop", "POST", "/fillStore").status, 200)
        outcome = cluster.insist("shop", "POST", f"/sendAndDelete?url={partner.origin}/").json
        demand(outcome == "sent", f"no record could be sent: {outcome}")
