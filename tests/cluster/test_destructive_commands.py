"""Nothing but an explicit stop deletes a guest: not silence, a forgotten host or a damaged record."""
import concurrent.futures
import signal
import unittest

from going_back import damage_between_leaders
from harness import ClusterTest, wait_until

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


class Revoke(ClusterTest):
    def test_the_archivers_that_are_given_up_are_no_quorum_unless_by_force(self):
        cluster = self.start(hosts=3, archivers=3)
        cluster.ended.update(("a1", "a2"))
        wait_until("all answer", lambda: [each["state"] for each in cluster.status()["archivers"]] == 3 * ["up"])
        cluster.run("revoke", "a1")
        self.assertRefused(cluster.run("revoke", "a2", check=False), "only copy", "--force")
        self.assertNotIn("by force", cluster.run("history").stdout)
        cluster.run("revoke", "a2", "--force")
        self.assertRegex(cluster.run("history").stdout, r"revoke +a2 +by force")

    def test_two_revocations_at_once_leave_a_controller_that_is_up(self):
        cluster = self.start(hosts=3, controllers=3)
        leader = cluster.leader()
        spare, dead = (node for node in cluster.ids("c") if node != leader)
        cluster.kill(dead)
        wait_until("it is missed", lambda: "down" in [each["state"] for each in cluster.status()["controllers"]])
        cluster.ended.update(cluster.ids("c"))
        cluster.send(signal.SIGSTOP, "e1")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            orders = []
            for node in (leader, spare):
                orders.append(pool.submit(cluster.admin, leader, "PUT", f"/v1/revoked/{node}"))
                concurrent.futures.wait(orders[-1:], timeout=0.1)  # Either may come first, but this order is the hard one.
            cluster.send(signal.SIGCONT, "e1")
        self.assertLessEqual(sum(not order.exception() and order.result().status == 204 for order in orders), 1)
        wait_until("a controller leads", lambda: cluster.run("drain", "h1", "--undo", check=False).returncode == 0)


class DamagedRecord(GuestWithAPayment):
    def test_the_guest_is_quarantined_until_it_is_rebuilt_by_name(self):
        cluster = self.cluster
        damage_between_leaders(cluster, "/tercet/state/routes/guests/shop")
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
        damage_between_leaders(cluster, "/tercet/state/routes/guests/shop",
                               *(f"/tercet/tenancies/h{n}/{number}" for n in (1, 2, 3)))
        cluster.run("rebuild", "--hosts=3", "--wait=0s")
        self.assertEqual(self.pay(), 2)


if __name__ == "__main__":
    unittest.main()
