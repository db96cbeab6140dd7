"""What a real build of format 2 has stored comes to this release whole."""

import os
import pathlib
import shutil
import signal
import unittest

from harness import Outside, fresh_key, request, tercet, wait_until, wasm
from test_rebuild import RebuildTest
from test_rolling_upgrade import LAST_RELEASE, NEWEST_FORMAT, TRANSFER

FORMAT2_RELEASE = pathlib.Path(os.environ.get("TERCET_FORMAT2_RELEASE", ""))


@unittest.skipUnless("TERCET_FORMAT2_RELEASE" in os.environ, "needs real builds: make last-release")
class FromFormat2(RebuildTest):
    def setUp(self):
        self.start(nodes_build=FORMAT2_RELEASE, hosts=6)
        self.backup = self.cluster.folder / "shop.backup"
        self.deploy_old("shop", "payments", "--on=h1,h2,h3")
        self.ours, self.theirs = fresh_key(), fresh_key()
        self.paid = self.pay("shop", self.ours, "first")
        self.assertEqual(self.paid.status, 200)
        self.pay("shop", self.theirs, "a stranger's")
        self.total = self.cluster.insist("shop", "GET", "/total").json
        self.run_as(FORMAT2_RELEASE, "backup", "shop", self.backup)

    def run_as(self, release, *arguments):
        return tercet(*arguments, "--cluster", self.cluster.file, program=release / "tercet")

    def deploy_old(self, name, module, *flags):
        self.run_as(FORMAT2_RELEASE, "deploy", name, FORMAT2_RELEASE / f"guests/{module}.wasm", *flags)

    def pay(self, name, key, token):
        return self.cluster.insist(name, "POST", "/transfer", TRANSFER, key | {"Authorization": f"Bearer {token}"})

    def roll(self, nodes, **build):
        for node in nodes:
            self.cluster.kill(node, how=signal.SIGTERM)
            self.cluster.up(**build)
            self.cluster.await_whole()

    def await_format(self, number):
        wait_until(f"every guest has format {number}",
                   lambda: {guest["format"] for guest in self.cluster.status()["guests"]} == {number})
        self.cluster.await_whole()

    def finish_the_documented_step(self):
        self.await_format(3)
        self.run_as(LAST_RELEASE, "backup", "--all", self.cluster.folder / "backups")

    def assertStartIsRefused(self, node, words):
        with self.assertRaisesRegex(AssertionError, f"{words}.*377a8be6"):
            self.cluster.up()
        self.cluster.await_exit(node)

    def assertIsWhole(self, name):
        """It has its balances, and gives the old reply to its caller alone, even under a later token."""
        self.assertEqual(self.cluster.insist(name, "GET", "/total").json, self.total | {"seq": self.total["seq"] + 1})
        self.assertEqual(self.pay(name, self.ours, "first").body, self.paid.body)
        for token in ("first", "second"):
            (self.cluster.folder / "token").write_text(token)
            self.cluster.run("caller-token", name, self.cluster.folder / "token")
        url = f"{self.cluster.nodes['g1']['url']}/g/{name}/total"
        wait_until("the token is checked",
                   lambda: [request("GET", url, token=token).status for token in ("first", "second")] == [401, 200])
        self.assertEqual(self.pay(name, self.ours, "second").body, self.paid.body)
        self.assertProblem(self.pay(name, self.theirs, "second"), 422)
        self.assertEqual(self.pay(name, fresh_key(), "second").status, 200)
        self.assertEqual(self.cluster.guest(name)["divergences"], 0)

    def test_a_backup_is_restored_as_a_fork(self):
        bank = self.enterContext(Outside(is_held=lambda *_: False))
        self.deploy_old("caller", "probe", "--allow-call", bank.origin)
        first, caller = self.cluster.insist("caller", "POST", "", headers=self.ours), self.backup.with_name("caller.backup")
        self.run_as(FORMAT2_RELEASE, "backup", "caller", caller)

        cluster = self.start(hosts=6)
        cluster.run("restore", "shop", self.backup)
        self.assertIsWhole("shop")
        cluster.run("restore", "caller", caller)
        self.assertProblem(request("POST", f"{cluster.nodes['g1']['url']}/g/caller", headers=fresh_key()), 423)
        cluster.run("calls", "caller", "--release")
        self.assertEqual(cluster.insist("caller", "POST", "", headers=self.ours).body, first.body)

    def test_a_cluster_comes_through_the_last_release_under_load(self):
        cluster, nodes = self.cluster, ["c1", "g1", *self.cluster.ids("h")]
        self.run_as(FORMAT2_RELEASE, "restore", "copy", self.backup, "--on=h1,h4,h5")
        self.roll(nodes[:2], nodes_build=LAST_RELEASE)
        self.start_load(["h2,h4,h6"], module=FORMAT2_RELEASE / "guests/payments.wasm", rate=200)
        self.roll(nodes[2:], nodes_build=LAST_RELEASE)
        self.finish_the_documented_step()
        self.roll(reversed(nodes))
        self.await_format(NEWEST_FORMAT)
        self.verify()

        cluster.down()
        cluster.up()
        self.assertEqual({guest["clock_format"] for guest in cluster.status()["guests"]}, {2})
        self.assertIsWhole("shop")
        self.assertIsWhole("copy")
        cluster.run("upgrade", "shop", wasm("payments"))
        self.assertEqual(cluster.guest("shop")["clock_format"], NEWEST_FORMAT)

    def test_disks_that_have_just_come_through_are_enough_without_etcd_and_one_of_them(self):
        cluster = self.cluster
        cluster.down()
        cluster.up(nodes_build=LAST_RELEASE)
        self.finish_the_documented_step()
        cluster.kill("c1", "g1", *cluster.ids("h"), *cluster.ids("e"))
        self.lose_etcd()
        shutil.rmtree(cluster.data_dir("h1"))
        self.rebuild("--lost=h1")
        cluster.up()
        self.await_format(NEWEST_FORMAT)
        self.assertIsWhole("shop")

    def test_no_node_of_this_release_joins_the_cluster(self):
        for node, words in (("c1", "uses format 2"), ("g1", "uses format 2"), ("h6", "uses format 2"), ("h1", "in format 2")):
            self.cluster.kill(node)
            self.assertStartIsRefused(node, words)
            self.cluster.up(nodes_build=FORMAT2_RELEASE)
        self.await_format(2)
        self.assertEqual(self.pay("shop", self.ours, "first").body, self.paid.body)

    def test_a_disk_that_missed_the_step_is_refused_untouched_until_it_has_taken_it(self):
        cluster, disk, old = self.cluster, self.cluster.data_dir("h1"), self.cluster.folder / "old-disk"
        cluster.down()
        shutil.copytree(disk, old)
        cluster.up(nodes_build=LAST_RELEASE)
        for spare in ("h4", "h5", "h6"):
            self.run_as(LAST_RELEASE, "drain", spare)
        self.finish_the_documented_step()
        cluster.kill("h1")
        for left_out in ("snapshot-*", "nothing"):
            shutil.rmtree(disk)
            shutil.copytree(old, disk, ignore=shutil.ignore_patterns(left_out))
            before = {path: path.read_bytes() for path in disk.iterdir()}
            self.assertStartIsRefused("h1", "in format 2")
            self.assertEqual({path: path.read_bytes() for path in disk.iterdir()}, before)

        cluster.up(nodes_build=LAST_RELEASE)
        self.finish_the_documented_step()
        cluster.down()
        cluster.up()
        self.await_format(NEWEST_FORMAT)
        self.assertIsWhole("shop")
