"""After an old or lost etcd, the hosts that are up have a stale ledger. Only the archivers know better."""

import faults
from going_back import GoingBack
from harness import get_after_a_restart, tercet, wait_until, wasm

TRANSFER = {"from": 0, "to": 1, "amount": 1}


class Witnesses(GoingBack):
    def setUp(self):
        self.start(hosts=6, machines=6, gateways=1, archivers=3)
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
        with faults.paused(self.cluster, "c1"):  # Or h2 might live to hear that h1 is replaced.
            self.cluster.kill("h1", "h2")
        wait_until("they are replaced", lambda: not {"h1", "h2"} & set(self.cluster.seats("shop")))
        self.cluster.run("drain", "h3")
        wait_until("h3 has forgotten the guest", lambda: not list(self.cluster.data_dir("h3").glob("snapshot-*")))
        self.pay()

    def stop_unheard(self):
        self.cluster.kill("h1", "h2", "h3")
        self.cluster.run("stop", "shop", "--yes", "--force")

    def assert_rebuild_refuses(self, words, *flags):
        [guest] = self.rebuild(*flags)
        self.assertEqual(guest["outcome"], "refused")
        self.assertIn(words, guest["reason"])
        return guest["id"]

    def assert_waits_for_the_archive(self, words="older than its archive"):
        self.await_reason("shop", words)
        self.assertProblem(get_after_a_restart(self.url + "/total"), 503)

    def test_former_seats_do_not_serve_under_an_old_etcd(self):
        self.copy("etcd")
        self.leave_its_hosts()
        self.switch_off("h4", "h5", "h6")
        self.put_back("etcd")
        self.cluster.up()
        self.assert_waits_for_the_archive()

    def test_no_stale_ledger_serves_while_every_node_that_knows_better_is_away(self):
        self.copy("etcd")
        self.leave_its_hosts()
        self.switch_off("h4", "h5", "h6")
        self.put_back("etcd")
        self.wipe("archive")  # They stay away too.
        self.cluster.up()
        self.assert_waits_for_the_archive("archiver")

    def test_former_seats_do_not_serve_after_a_rebuild(self):
        self.leave_its_hosts()
        self.switch_off("h4", "h5", "h6")
        self.wipe("etcd")
        self.rebuild("--lost=h3")
        self.assert_waits_for_the_archive()

    def test_a_rebuild_takes_no_namesake_that_an_archiver_saw_abandoned(self):
        self.stop_unheard()
        self.open_ledger("h4,h5,h6")
        self.switch_off("h4", "h5", "h6")
        self.wipe("etcd")
        self.assert_rebuild_refuses("stopped")

    def test_a_rebuild_undoes_a_stop_only_by_force(self):
        self.stop_unheard()
        self.switch_off()
        self.wipe("etcd", "archive/a1")
        self.rebuild("--force", self.assert_rebuild_refuses("stopped"))
        self.cluster.run("calls", "shop", "--release", "--accept-keys")  # With no archive it is a fork.
        self.pay()

    def test_an_old_etcd_undoes_a_stop_only_by_force(self):
        self.copy("etcd")
        self.stop_unheard()
        self.switch_off()
        self.put_back("etcd")
        self.cluster.up()

        def is_removed_again():
            reply = get_after_a_restart(self.url + "/total")
            self.assertProblem(reply, 404 if reply.status == 404 else 503)
            return reply.status == 404
        wait_until("it is removed again", is_removed_again)
        wait_until("its hosts keep it", lambda: sum(len(host["kept"]) for host in self.cluster.status()["hosts"]) == 3)
        self.rebuild("--force", self.assert_rebuild_refuses("stopped"))
        self.assertEqual(self.cluster.guest("shop")["hold"], "review")
        self.cluster.run("calls", "shop", "--release", "--accept-keys")
        self.pay()

    def test_nothing_is_deployed_before_the_rebuild(self):
        self.deploy_after_losing(["e1"], "etcd")

    def test_nothing_is_deployed_before_the_rebuild_though_every_host_of_the_guest_is_down(self):
        self.deploy_after_losing(["e1", "c1", "h1", "h2", "h3"], "etcd")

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
        self.assertProblem(get_after_a_restart(self.url + "/total"), 503)
        self.rebuild()
        self.pay()
        cluster.deploy("till")
