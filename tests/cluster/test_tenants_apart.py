"""Placement keeps tenants apart, and tells the operator, and nobody else, where it cannot."""

import json

from harness import ClusterTest, tercet, wait_until

APART = {"meets_own_on": [], "covered_by": [], "shares_gateway_on": []}


class TenantsApart(ClusterTest):
    def yields(self, name):
        return self.cluster.guest(name)["yields"]

    def measured(self, rule):
        return self.cluster.metrics(self.cluster.leader())[
            f'tercet_placement_yields{{rule="{rule}"}}']

    def shared_hosts(self, one, other):
        return set(self.cluster.seats(one)) & set(self.cluster.seats(other))

    def test_a_failover_brings_a_tenants_guests_together_until_there_is_room_again(self):
        self.start(hosts=9)
        self.deploy("shop", "payments", "--tenant", "ann")
        self.deploy("till", "payments", "--tenant", "ann")
        self.assertEqual(self.shared_hosts("shop", "till"), set())
        self.assertEqual(self.yields("shop"), APART)

        seats = self.cluster.seats("shop") + self.cluster.seats("till")
        self.cluster.kill(*set(self.cluster.ids("h")) - set(seats))
        wait_until("the spare hosts to be missed", lambda: sum(
            host["state"] == "up" for host in self.cluster.status()["hosts"]) == len(seats))
        self.cluster.kill(seats[0])
        wait_until("the seat to be replaced", lambda: seats[0] not in self.cluster.seats("shop"))
        self.cluster.await_whole()
        [shared] = self.shared_hosts("shop", "till")
        self.assertEqual(self.yields("shop")["meets_own_on"], [shared])
        self.assertEqual(self.measured("meets-own"), 2)
        self.assertIn(f"shop (on {shared}), till (on {shared})", self.cluster.run("status").stdout)

        self.cluster.up()
        wait_until("the guests to part", lambda: self.yields("shop") == APART)
        self.assertEqual(self.shared_hosts("shop", "till"), set())
        self.assertEqual(self.measured("meets-own"), 0)

    def test_only_the_operator_is_told_of_two_hosts_or_a_gateway_in_common(self):
        self.start(hosts=7, gateways=2)
        self.deploy("shop", "payments", "--tenant", "ann", "--on", "h1,h2,h3")
        self.deploy("one", "payments", "--tenant", "bob", "--on", "h1,h4,h5")
        self.assertEqual(self.yields("shop"), APART)
        self.deploy("other", "payments", "--tenant", "bob", "--on", "h2,h6,h7",
                    "--gateway", self.cluster.guest("shop")["gateway"])
        self.assertEqual(self.yields("shop"),
                         {"meets_own_on": [], "covered_by": ["bob"], "shares_gateway_on": ["h2"]})
        self.assertEqual((self.measured("covered"), self.measured("shares-gateway")), (1, 2))
        self.assertIn("shop (tenant bob)", self.cluster.run("status").stdout)

        file = self.cluster.folder / "ann.json"
        self.cluster.run("token", "ann", "--out", file)
        self.assertNotIn("yield", tercet("status", "--cluster", file).stdout)
        [seen] = json.loads(tercet("status", "--json", "--cluster", file).stdout)["guests"]
        self.assertNotIn("yields", seen)
