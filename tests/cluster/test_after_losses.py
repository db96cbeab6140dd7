"""The operator's guards and commands after etcd, disks or a quota have been lost."""

import shutil

from going_back import GoingBack
from harness import tercet, wait_until, wasm
from test_archive_refills import RefillTest

TRANSFER = {"from": 0, "to": 1, "amount": 1}


class AfterLosses(GoingBack):
    def run_as(self, tenant, *words, check=True):
        file = self.cluster.folder / tenant
        self.cluster.run("token", tenant, "--out", file)
        return tercet(*words, "--cluster", file, check=check)

    def test_a_name_is_still_held_after_a_rebuild(self):
        cluster = self.start(hosts=7)
        self.run_as("ann", "deploy", "till", wasm("payments"))
        self.run_as("ann", "stop", "till", "--yes")
        cluster.run("token", "later")
        self.await_remembered("tenants/later")
        cluster.down()
        shutil.rmtree(cluster.folder / "etcd")
        self.rebuild()
        self.assertRefused(self.run_as("bob", "deploy", "till", wasm("payments"), check=False), "taken")
        self.run_as("ann", "deploy", "till", wasm("payments"))

    def test_the_archive_restores_a_guest_after_a_rebuild_has_refused_all(self):
        cluster = self.start(hosts=7, archivers=1)
        cluster.deploy("till", "payments", "--on=h1,h2,h3", "--archive=all")
        cluster.insist("till", "POST", "/transfer", TRANSFER)
        cluster.down()
        for part in ("etcd", "hosts/h1", "hosts/h2"):
            shutil.rmtree(cluster.folder / part)
        self.rebuild()
        self.assertIsNone(cluster.guest("till"))
        wait_until("it is restored", lambda: cluster.run("restore", "till", "--from-archive", "--force", check=False).returncode == 0)
        self.assertEqual(cluster.insist("till", "POST", "/transfer", TRANSFER).json["seq"], 2)


class AfterEmptiedArchivers(RefillTest):
    def test_no_other_is_revoked_while_one_has_yet_to_be_refilled(self):
        cluster = self.start(hosts=3, archivers=3, machines=3)
        self.stop_till()
        cluster.run("inject", "a2", "--delay=10s", "--peer=a1")
        self.empty("a1")
        self.launch("a1")
        wait_until("it says so", lambda: self.is_refilling("a1"))
        self.assertRefused(cluster.run("revoke", "a3", check=False), "catch up")
