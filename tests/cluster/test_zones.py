"""A guest has a seat in each of three zones, so that the loss of one loses nothing."""

import json

from going_back import etcd_for
from harness import ClusterTest, check_placement, request, tercet, wait_until

PAYMENT = {"from": 1, "to": 2, "amount": 1}


class Zones(ClusterTest):
    def pay(self, name):
        return self.cluster.insist(name, "POST", "/transfer", PAYMENT).json["to_balance"]

    def test_a_lost_zone_loses_no_payment_and_seats_spread_when_it_is_back(self):
        cluster = self.start(hosts=12, machines=6, zones=3, gateways=2)
        guests = ["shop", "till", "kiosk"]
        for name in guests:
            cluster.deploy(name)
            self.assertEqual(self.pay(name), 1_000_001)
        self.assertEqual(cluster.status()["guests_sharing_a_zone"], 0)
        self.assertEqual(cluster.metrics(cluster.leader())["tercet_spare_zones"], 1)
        self.assertIn("z1/m4", cluster.run("status").stdout)

        cluster.kill(*(node for node in cluster.ids("[hg]") if cluster.nodes[node]["zone"] == "z1"))
        for name in guests:
            self.assertEqual(self.pay(name), 1_000_002)
        cluster.await_whole()
        check_placement(cluster.status())
        self.assertIn("3 guests have two seats in one zone", cluster.run("status").stdout)

        cluster.up()
        wait_until("the seats have spread", lambda: cluster.status()["guests_sharing_a_zone"] == 0)

    def test_seats_in_one_zone_of_three_confirm_nothing_until_one_has_moved(self):
        cluster = self.start(hosts=7, zones=3, archivers=0)
        cluster.run("drain", "h2", "h5")
        cluster.kill("h3", "h6")
        etcd = etcd_for(cluster, "c1")
        record = etcd.record(key := "/tercet/state/hosts/h3")
        for host in ("h3", "h6"):
            wait_until("it is forgotten", lambda host=host: cluster.run("forget", host, check=False).returncode == 0)
        url = cluster.deploy("shop", "payments", "--on=h1,h4,h7", "--gateway=g1")
        self.assertEqual(self.pay("shop"), 1_000_001)
        self.assertTrue(etcd.write(key, record))  # As if a host of the third zone had come, and died.
        wait_until("requests are refused", lambda: request("GET", url + "/total").status == 503)
        self.assertProblem(request("POST", url + "/transfer", PAYMENT), 503)
        self.assertIn("one zone", cluster.guest("shop")["reason"])

        cluster.run("drain", "h2", "--undo")
        self.assertEqual(self.pay("shop"), 1_000_002)
        self.assertIn("h2", cluster.seats("shop"))

    def test_a_plan_has_room_for_a_zone_exactly_if_its_loss_pauses_no_guest(self):
        def plan(*flags):
            return json.loads(tercet("plan", "--hosts=150", "--machines=30", "--zones=3",
                                     "--guests=500", "--duration=20s", "--json", *flags).stdout)

        for slots, spare in (("--slots=14", 0), ("--slots=16", 1)):
            self.assertEqual(plan(slots)["guests_sharing_a_zone"], 0)
            self.assertEqual(plan(slots)["spare_zones"], spare)
            self.assertEqual(plan(slots, "--lose-zones=1")["most_paused"] == 0, spare == 1)
