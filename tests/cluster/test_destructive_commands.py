"""Nothing but an explicit stop deletes a guest: not silence, a forgotten host or a damaged record."""
import json
import unittest

from harness import ClusterTest, wait_until
from links import Etcd

PAYMENT = '{"from":1,"to":2,"amount":1}'


class GuestWithAPayment(ClusterTest):
    def setUp(self):
        self.start(hosts=3)
        self.cluster.deploy("shop")
        self.assertEqual(self.pay(), 1)

    def pay(self):
        return self.cluster.insist("shop", "POST", "/transfer", PAYMENT).json["seq"]


class Stop(GuestWithAPayment):
    def test_silence_is_not_taken_for_yes(self):
        self.assertRefused(self.cluster.run("stop", "shop", check=False), "--yes")
        self.assertEqual(self.pay(), 2)


class Forget(GuestWithAPayment):
    def test_a_majority_needs_force_and_keeps_its_copies(self):
        cluster = self.cluster
        cluster.kill(*cluster.ids("h"))
        wait_until("h1 is forgotten", lambda: cluster.run("forget", "h1", check=False).returncode == 0)
        for host in ("h2", "h3"):
            wait_until("it is refused", lambda host=host: "--force" in cluster.run("forget", host, check=False).stderr)
            cluster.run("forget", host, "--force")
        cluster.kill("g1")  # So that the disks have the only copies.
        cluster.up()
        self.assertEqual(self.pay(), 2)


class DamagedRecord(GuestWithAPayment):
    def damage_between_leaders(self, *keys):
        places = json.loads((self.cluster.folder / "layout.json").read_text())["places"]
        port = next(place["port"] for place in places if place["role"] == "etcd")
        self.cluster.kill("c1")
        for key in keys:
            self.assertTrue(Etcd(port, self.cluster.folder / "credentials/nodes/c1").write(key, "damaged"))
        self.cluster.up()

    def test_the_guest_is_quarantined_until_it_is_rebuilt_by_name(self):
        cluster = self.cluster
        self.damage_between_leaders("/tercet/state/routes/guests/shop")
        self.assertEqual(cluster.guest("shop")["state"], "quarantined")
        self.assertIn("run `tercet rebuild shop`", cluster.run("status").stdout)
        for command in (["logs", "shop"], ["backup", "shop", cluster.folder / "copy"],
                        ["upgrade", "shop", "--rate-limit=5"], ["move", "shop", "g1"]):
            self.assertRefused(cluster.run(*command, check=False), "tercet rebuild shop")
        self.assertEqual(self.pay(), 2)
        cluster.run("rebuild", "shop")
        self.assertEqual(self.pay(), 3)
        self.assertEqual(cluster.status()["damaged_records"], [])

    def test_the_disks_bring_it_back_if_its_replica_configs_are_damaged_too(self):
        cluster = self.cluster
        number = cluster.guest("shop")["id"]
        cluster.kill(*cluster.ids("h"))
        self.damage_between_leaders("/tercet/state/routes/guests/shop",
                                    *(f"/tercet/tenancies/h{n}/{number}" for n in (1, 2, 3)))
        cluster.run("rebuild", "--hosts=3", "--wait=0s")
        self.assertEqual(self.pay(), 2)


if __name__ == "__main__":
    unittest.main()
