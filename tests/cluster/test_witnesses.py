"""After an old or lost etcd, the hosts that are up have a stale ledger. Only a controller or an archiver knows better."""

import faults
from going_back import GoingBack
from harness import request, tercet, wait_until, wasm

TRANSFER = {"from": 0, "to": 1, "amount": 1}


class Witnesses(GoingBack):
    def setUp(self):
        self.start(hosts=6, machines=6, gateways=1, archivers=1)
        self.open_ledger("h1,h2,h3")

    def open_ledger(self, hosts):
        self.url = self.cluster.deploy("shop", "payments", "--on", hosts, "--archive=all")
        self.paid = 0
        self.pay()

    def pay(self):
        self.paid += 1
        self.assertEqual(self.cluster.insist("shop", "POST", "/transfer", TRANSFER).json["to_balance"], 1_000_000 + self.paid)

    def switch_off(self, *absent):
        """Those hosts stay away, in that they come back with empty disks."""
        self.cluster.down()
        self.wipe(*(f"hosts/{host}" for host in absent))

    def leave_its_hosts(self):
        """h1 and h2 miss the word to delete."""
        self.cluster.kill("h1", "h2")
        wait_until("they are replaced", lambda: not {"h1", "h2"} & set(self.cluster.seats("shop")))
        self.cluster.run("drain", "h3")
        self.pay()

    def stop_unheard(self):
        self.cluster.kill("h1", "h2", "h3")
        self.cluster.run("stop", "shop", "--yes", "--force")
        self.await_remembered("stopped/")

    def assert_rebuild_refuses(self, words, *flags):
        [guest] = self.rebuild(*flags)
        self.assertEqual(guest["outcome"], "refused")
        self.assertIn(words, guest["reason"])
        return guest["id"]

    def test_an_archiver_knows_that_etcd_and_the_controller_are_both_old(self):
        self.copy("etcd", "controllers")
        self.leave_its_hosts()
        self.switch_off("h4", "h5", "h6")
        self.put_back("etcd", "controllers")
        self.cluster.up()
        self.assertProblem(request("GET", self.url + "/total"), 503)
        self.await_reason("shop", "the memory of a1")

    def test_a_rebuild_takes_no_former_seats_that_an_archiver_knows_of(self):
        self.leave_its_hosts()
        self.switch_off("h4", "h5", "h6")
        self.wipe("etcd", "controllers")
        self.assert_rebuild_refuses("later seats", "--lost=h3")

    def test_a_rebuild_that_lacks_a_seat_waits_for_the_archivers(self):
        cluster = self.cluster
        self.leave_its_hosts()
        with faults.cut_off(cluster, "a1"):
            cluster.kill("e1", "c1", "g1", "h3", "h4", "h5", "h6")
            self.wipe("etcd", "controllers", "hosts/h4", "hosts/h5", "hosts/h6")
            self.assert_rebuild_refuses("only its archivers", "--lost=h3")
        wait_until("the archiver has spoken", lambda: "remembers later seats" in self.rebuild("--lost=h3")[0]["reason"])

    def test_a_rebuild_takes_no_namesake_that_an_archiver_saw_abandoned(self):
        self.stop_unheard()
        self.open_ledger("h4,h5,h6")
        self.switch_off("h4", "h5", "h6")
        self.wipe("etcd", "controllers")
        self.assert_rebuild_refuses("stopped")

    def test_a_rebuild_undoes_a_stop_only_by_force(self):
        self.stop_unheard()
        self.switch_off()
        self.wipe("etcd", "archive/a1")
        self.rebuild("--force", self.assert_rebuild_refuses("stopped"))
        self.pay()

    def test_an_old_etcd_undoes_a_stop_only_by_force(self):
        self.copy("etcd")
        self.stop_unheard()
        self.switch_off()
        self.put_back("etcd")
        self.cluster.up()
        self.assertProblem(request("GET", self.url + "/total"), 503)
        self.await_reason("shop", "was stopped")
        wait_until("it is forced", lambda: self.cluster.run("recover", "shop", "--force", check=False).returncode == 0)
        self.pay()

    def test_nothing_is_deployed_before_the_rebuild(self):
        self.deploy_after_losing(["e1"], "etcd")

    def test_nothing_is_deployed_before_the_rebuild_though_no_controller_has_its_disk(self):
        self.deploy_after_losing(["e1", "c1", "h1", "h2", "h3"], "etcd", "controllers")

    def deploy_after_losing(self, nodes, *parts):
        cluster = self.cluster
        cluster.run("backup", "shop", cluster.folder / "backup")
        cluster.kill(*nodes, "h4", "h5", "h6")
        self.wipe(*parts, "hosts/h4", "hosts/h5", "hosts/h6")
        cluster.ended.update(cluster.ids("h"))
        tercet("up", "--dir", cluster.folder, "--detach", check=False)  # The hosts that have disks exit.
        wait_until("the others are up", lambda: {"h4", "h5", "h6"} <= {
            host["id"] for host in cluster.status()["hosts"] if host["state"] == "up"})
        cluster.await_exit(*(node for node in nodes if node.startswith("h")))
        for words in (("deploy", "shop", wasm("payments")), ("restore", "shop", cluster.folder / "backup")):
            self.assertRefused(cluster.run(*words, check=False), "tercet rebuild")
        self.assertProblem(request("GET", self.url + "/total"), 503)
        self.rebuild()
        self.pay()
        cluster.deploy("till")
