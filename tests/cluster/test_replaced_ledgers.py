"""A large ledger that is replaced is kept until its successor has fetched its pages."""

import shutil

from harness import wait_until
from ledgers import LARGE, PAYMENTS, LargeLedgerTest
from sites import SiteTest


class ReplacementTest(SiteTest, LargeLedgerTest):
    def begin_replacement(self, archivers, disk_mib=100000):
        """Cuts the successor's source from the hosts while they fetch its pages, and returns that archiver."""
        cluster = self.start(hosts=3, archivers=archivers)
        self.launch(*cluster.ids("h"), flags=[f"--disk-mib={disk_mib}", "--transfer-mib=1"])
        self.open_ledger(*LARGE)
        self.await_archived()
        self.original, self.pages = cluster.guest("books")["id"], self.pages_on("h1")
        blobs = set(cluster.folder.glob("archive/*/blob-*"))
        for archiver in cluster.ids("a"):
            cluster.admin(archiver, "PUT", "/v1/fault", {"delay_ms": 200, "peers": cluster.ids("h")})
        self.command = self.begin("restore", "books", "--from-archive", "--replace")
        wait_until("etcd lists the successor", lambda: cluster.guest("books")["id"] != self.original and
                   f"/tercet/tenancies/h1/{cluster.guest('books')['id']}" in self.etcd().items("/tercet/tenancies/h1/"))
        [state] = set(cluster.folder.glob("archive/*/blob-*")) - blobs
        cluster.admin(state.parent.name, "PUT", "/v1/fault", {"cut_in": True, "cut_out": True, "peers": cluster.ids("h")})
        return state.parent.name


class ReplacedLedgers(ReplacementTest):
    def assertOriginalServes(self):
        wait_until("the original is back", lambda: self.cluster.guest("books")["id"] == self.original)
        self.check_ledger(PAYMENTS)

    def assertReplaces(self):
        self.assertEqual(self.ask("/fill/1"), PAYMENTS + 1)
        self.await_archived()
        self.cluster.run("restore", "books", "--from-archive", "--replace")
        self.check_ledger(PAYMENTS + 1)
        wait_until("the original is deleted", lambda: not self.pages.exists())

    def test_the_only_archiver_may_lose_its_disk_while_all_nodes_restart(self):
        self.begin_replacement(archivers=1)
        nodes = [node for node in self.commands if node != "e1"]
        self.assertRefused(self.cluster.run("stop", "books", "--yes", check=False), "the only copy")
        self.end(*nodes)
        shutil.rmtree(self.archive_of("a1"))
        self.launch(*nodes)
        self.assertOriginalServes()
        self.assertReplaces()

    def test_the_original_serves_on_if_the_only_archiver_gives_no_pages(self):
        self.begin_replacement(archivers=1)
        self.assertOriginalServes()
        self.assertIn("the original serves on", self.command.communicate()[0])
        self.cluster.admin("a1", "PUT", "/v1/fault", {})
        self.assertReplaces()

    def test_another_archiver_replays_if_the_first_gives_no_pages(self):
        for archiver in {"a1", "a2", "a3"} - {self.begin_replacement(archivers=3)}:
            self.cluster.admin(archiver, "PUT", "/v1/fault", {})
        wait_until("the restore has ended", lambda: self.command.poll() is not None)
        self.assertEqual(self.command.returncode, 0, self.command.communicate()[0])
        self.check_ledger(PAYMENTS)
