"""Bugs of the store that are still open. See tests/cluster/open_bugs.py."""

from harness import BUILD, ClusterTest, Outside
from open_bugs import demand, open_bug


class OpenStore(ClusterTest):
    @open_bug
    def test_a_full_store_can_send_the_records_that_it_would_then_delete_though_no_call_says_so(self):
        partner = self.enterContext(Outside(is_held=lambda *_: False))
        cluster = self.start(hosts=3)
        cluster.run("deploy", "shop", BUILD / "languages/javascript.wasm", "--data-mib=2", "--allow-call", partner.origin)
        self.assertEqual(cluster.insist("shop", "POST", f"/sendAndDelete?url={partner.origin}/").json, "sent")
        self.assertEqual(cluster.insist("shop", "POST", "/fillStore").status, 200)
        outcome = cluster.insist("shop", "POST", f"/sendAndDelete?url={partner.origin}/").json
        demand(outcome == "sent", f"no record could be sent: {outcome}")
