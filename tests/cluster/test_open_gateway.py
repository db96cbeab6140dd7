"""Open bugs of gateways. See open_bugs.py."""

import time

from harness import ClusterTest, fresh_key, wait_until
from open_bugs import demand, open_bug


class OpenGatewayBugs(ClusterTest):
    def fail_over_to_an_ignored_gateway(self):
        cluster = self.start(hosts=4, gateways=2)
        cluster.deploy("shop", "clerk", "--gateway=g1")
        broken, restarted = cluster.seats("shop")[:2]
        self.assertEqual(cluster.insist("shop", "POST", "/pay").status, 200)
        cluster.run("inject", broken, "--cut", "both", "--peer", "g2")
        cluster.kill("g1", restarted)
        wait_until("the guest has moved", lambda: cluster.guest("shop")["gateway"] == "g2")
        return cluster, broken

    def test_a_guest_leaves_a_new_gateway_that_a_needed_host_ignores(self):
        cluster, _ = self.fail_over_to_an_ignored_gateway()
        cluster.up()
        # Another rule would move it after 30 s.
        wait_until("it moves back", lambda: cluster.guest("shop")["gateway"] == "g1", 20)
        self.assertEqual(cluster.insist("shop", "POST", "/pay", None, fresh_key()).body, b"2")

    @open_bug
    def test_a_host_that_ignores_gateways_does_not_keep_a_new_one_from_serving(self):
        cluster, broken = self.fail_over_to_an_ignored_gateway()
        cluster.run("inject", broken, "--cut", "both", "--peer", "g1,g2")
        cluster.up()
        deadline = time.monotonic() + 8
        while (state := cluster.guest("shop")["state"]) != "serving" and time.monotonic() < deadline:
            time.sleep(0.2)
        demand(state == "serving", f"after 8 s the guest is {state}")
