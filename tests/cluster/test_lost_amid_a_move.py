"""A move by `stop --backup` and `restore --continue` is cut short by the loss of its hold or its site."""

from harness import PATIENCE, fresh_key, request, wait_until
from sites import SiteTest


class LostAmidAMove(SiteTest):
    def test_a_stop_that_awaits_a_call_ends_as_soon_as_its_hold_has(self):
        cluster = self.start(hosts=3)
        url = self.open_shop("shop")
        self.bank.held.add(1)
        request("POST", url + "/charge", {"card": 1, "amount": 5}, fresh_key() | {"Prefer": "respond-async"})
        wait_until("the bank has the call", lambda: self.bank.arrivals)
        stop = self.begin("stop", "shop", "--yes", "--backup", cluster.folder / "shop.backup")
        wait_until("it is held", lambda: cluster.guest("shop")["hold"] == "stopping")
        cluster.run("calls", "shop", "--release")
        self.assertIn("did not stop shop", stop.communicate(timeout=PATIENCE)[0])

    def test_a_successor_that_only_one_archiver_had_fetched_needs_no_review(self):
        cluster = self.start(hosts=3, gateways=1)
        cluster.deploy("till")
        self.assertEqual(self.pay(), 1)
        file = cluster.folder / "till.backup"
        cluster.run("stop", "till", "--yes", "--backup", file)
        for archiver in ("a2", "a3"):
            cluster.admin(archiver, "PUT", "/v1/fault", {"delay_ms": 300, "peers": ["g1"]})
        restore = self.begin("restore", "till", file, "--continue")
        wait_until("a1 has it", lambda: restore.poll() == 0 or (guest := cluster.guest("till"))
                   and "until its archivers" in guest["reason"] and guest["archive"]["behind"] == ["a2", "a3"])
        restore.kill()
        self.lose_site()
        self.open_new_site("a1", "a2", "a3")
        self.await_counting()
        cluster.run("restore", "--site", "--accept-loss")
        self.assertEqual(self.pay(), 2)
