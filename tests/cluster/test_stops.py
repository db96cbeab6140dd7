"""A guest is stopped while it is cut off from the controllers, with its gateway, and serves on."""

from harness import ClusterTest, fresh_key, request, wait_until, wasm

TRANSFER = {"from": 0, "to": 1, "amount": 7}
CUT_OFF = ("g1", "h1", "h2", "h3")


class Stops(ClusterTest):
    def test_nothing_that_a_guest_confirms_is_lost_to_a_stop_that_it_has_not_heard_of(self):
        cluster = self.start(hosts=3, gateways=1)
        url = cluster.deploy("shop")
        cluster.await_whole()
        for node in CUT_OFF:
            cluster.run("inject", node, "--cut", "both", "--peer", "c1", "--cut-etcd")
        cluster.run("inject", "c1", "--cut", "both", "--peer", ",".join(CUT_OFF))
        self.assertRefused(cluster.run("stop", "shop", "--yes", check=False), "shop was not stopped")
        self.assertRefused(cluster.run("deploy", "shop", wasm("payments"), check=False), "already exists")
        statuses = [request("POST", url + "/transfer", TRANSFER, fresh_key()).status for _ in range(5)]
        self.assertEqual(statuses, [200] * 5)

        for node in ("c1", *CUT_OFF):
            cluster.run("inject", node, "--clear")
        cluster.await_whole()
        self.assertEqual(cluster.insist("shop", "GET", "/balance/1").json["balance"], 1_000_035)

        cluster.run("stop", "shop", "--yes")
        self.assertNotEqual(request("POST", url + "/transfer", TRANSFER, fresh_key()).status, 200)
        wait_until("it is unknown", lambda: request("GET", url + "/total").status == 404)
