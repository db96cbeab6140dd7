"""A large ledger that is replaced is deleted before its successor has fetched its pages, so only archivers have those."""

import shutil

from harness import wait_until
from ledgers import LARGE, PAYMENTS, LargeLedgerTest
from sites import SiteTest


class ReplacedLedgers(SiteTest, LargeLedgerTest):
    def begin_replacement(self, hosts=3):
        """Cuts the successor's source from the hosts while they fetch its pages. No host has room for two ledgers."""
        cluster = self.start(hosts=hosts, archivers=3)
        self.launch(*cluster.ids("h"), flags=["--disk-mib=20000", "--transfer-mib=1"])
        self.open_ledger(*LARGE)
        self.await_archived()
        original, blobs = cluster.guest("books")["id"], set(cluster.folder.glob("archive/*/blob-*"))
        for archiver in cluster.ids("a"):
            cluster.admin(archiver, "PUT", "/v1/fault", {"delay_ms": 200, "peers": cluster.ids("h")})
        self.command = self.begin("restore", "books", "--from-archive", "--replace")
        wait_until("etcd lists the successor", lambda: cluster.guest("books")["id"] != original and
                   any(key.endswith(f"/{cluster.guest('books')['id']}") for key in self.etcd().items("/tercet/tenancies/")))
        [state] = set(cluster.folder.glob("archive/*/blob-*")) - blobs
        self.source = state.parent.name
        cluster.admin(self.source, "PUT", "/v1/fault", {"cut_in": True, "cut_out": True, "peers": cluster.ids("h")})
        for archiver in set(cluster.ids("a")) - {self.source}:
            cluster.admin(archiver, "PUT", "/v1/fault", {})

    def assertRestoreSucceeds(self):
        wait_until("the restore has ended", lambda: self.command.poll() is not None)
        self.assertEqual(self.command.returncode, 0, self.command.communicate()[0])
        self.check_ledger(PAYMENTS)

    def test_another_archiver_replays_if_the_first_gives_no_pages(self):
        self.begin_replacement()
        self.assertRestoreSucceeds()

    def test_its_source_may_lose_its_disk_while_all_nodes_restart(self):
        self.begin_replacement()
        nodes = [node for node in self.commands if node != "e1"]
        self.end(*nodes)
        shutil.rmtree(self.archive_of(self.source))
        self.launch(*nodes)
        self.check_ledger(PAYMENTS)

    def test_a_host_that_dies_meanwhile_is_replaced_and_then_forgotten(self):
        self.begin_replacement(hosts=4)
        dead = self.cluster.seats("books")[0]
        self.end(dead)
        self.cluster.admin(self.source, "PUT", "/v1/fault", {})
        self.assertRestoreSucceeds()
        wait_until("the successor has left it", lambda: dead not in self.cluster.seats("books"))
        self.await_down(dead)
        self.cluster.run("forget", dead)

    def test_the_archive_has_it_if_etcd_is_lost_meanwhile(self):
        self.begin_replacement()
        self.end(*self.commands)
        shutil.rmtree(self.cluster.folder / "etcd")
        self.rebuild_site()
        self.cluster.run("restore", "books", "--from-archive", "--replace", "--force")
        self.check_ledger(PAYMENTS)

    def test_with_one_archiver_it_needs_force(self):
        cluster = self.start(hosts=3, archivers=1)
        self.open_ledger(*LARGE)
        before = cluster.guest("books")
        self.assertRefused(self.restore("--replace", name="books"), "one archiver", "--force")
        self.assertEqual([cluster.guest("books")[field] for field in ("id", "epoch")], [before["id"], before["epoch"]])
        self.assertEqual(self.ask("/fill/1"), PAYMENTS + 1)
        cluster.run("restore", "books", "--from-archive", "--replace", "--force")
        self.check_ledger(PAYMENTS + 1)
