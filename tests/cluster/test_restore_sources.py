"""A successor's hosts have its state before the original is deleted."""

import shutil

from harness import wait_until
from test_restore_choices import ChoiceTest

REPLACE = ("restore", "till", "--from-archive", "--replace")


class SourceTest(ChoiceTest):
    def open_till(self, archivers, *flags):
        self.start(hosts=3, archivers=archivers).deploy("till", "payments", *flags)
        self.assertEqual(self.pay(), 1)
        self.await_archived()
        return self.cluster.guest("till")["id"]

    def lose_the_archiver_once_replaced(self, name):
        cluster, original = self.cluster, self.cluster.guest(name)["id"]
        self.cut_from_etcd("a1")  # It then gives nothing to a host for being listed.
        restore = self.begin("restore", name, "--from-archive", "--replace")
        wait_until("the successor is listed", lambda: cluster.guest(name)["id"] != original)
        cluster.kill("a1")
        shutil.rmtree(cluster.folder / "archive/a1")
        cluster.up()
        return restore


class Sources(SourceTest):
    def cut_from_hosts(self, archiver):
        self.cluster.admin(archiver, "PUT", "/v1/fault", {"cut_in": True, "cut_out": True, "peers": self.cluster.ids("h")})

    def test_the_only_archiver_may_lose_its_disk_while_a_successor_starts(self):
        self.open_till(1)
        self.lose_the_archiver_once_replaced("till")
        self.assertEqual(self.pay(), 2)
        self.await_archived()

    def test_the_original_serves_on_if_no_host_reaches_the_only_archiver(self):
        original = self.open_till(1)
        self.cut_from_hosts("a1")
        self.assertRefused(self.cluster.run(*REPLACE, check=False), "did not get its state")
        self.assertEqual((self.pay(), self.cluster.guest("till")["id"]), (2, original))

    def test_another_archiver_replays_if_no_host_reaches_the_first(self):
        self.open_till(3)
        blobs = set(self.cluster.folder.glob("archive/*/blob-*"))
        self.cluster.run(*REPLACE)
        self.await_archived()
        [state] = set(self.cluster.folder.glob("archive/*/blob-*")) - blobs
        self.cut_from_hosts(state.parent.name)  # A guest always prefers the same one.
        self.cluster.run(*REPLACE)
        self.assertEqual(self.pay(), 2)
