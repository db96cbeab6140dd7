"""A large ledger that is replaced is kept until its successor has fetched its pages."""

import shutil

from harness import wait_until
from ledgers import LARGE, PAYMENTS, LargeLedgerTest
from open_bugs import demand, open_bug
from sites import SiteTest


class ReplacementTest(SiteTest, LargeLedgerTest):
    def begin_replacement(self, archivers, disk_mib=100000, hosts=3, is_closed=False, small_host=None):
        """Cuts the successor's source from the hosts while they fetch its pages, and returns that archiver."""
        cluster = self.start(hosts=hosts, archivers=archivers)
        self.launch(*cluster.ids("h"), flags=[f"--disk-mib={disk_mib}", "--transfer-mib=1"])
        if small_host:
            self.launch(small_host, flags=["--disk-mib=20000", "--transfer-mib=1"])
        self.open_ledger(*LARGE, *(["--on=h1,h2,h3"] if small_host else []))
        wait_until("it has its fourth replica", lambda: not small_host or self.pages_on(small_host).exists())
        if is_closed:
            cluster.run("caller-token", "books", "--close")
        self.await_archived()
        self.original, self.pages = cluster.guest("books")["id"], self.pages_on("h1")
        blobs = set(cluster.folder.glob("archive/*/blob-*"))
        for archiver in cluster.ids("a"):
            cluster.admin(archiver, "PUT", "/v1/fault", {"delay_ms": 200, "peers": cluster.ids("h")})
        self.command = self.begin("restore", "books", "--from-archive", "--replace")
        wait_until("etcd lists the successor", lambda: cluster.guest("books")["id"] != self.original and
                   any(key.endswith(f"/{cluster.guest('books')['id']}") for key in self.etcd().items("/tercet/tenancies/")))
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


class LedgersSetAside(ReplacementTest):
    def lose_archive(self):
        self.end("a1")
        shutil.rmtree(self.archive_of("a1"))
        self.launch("a1")
        wait_until("the original is back", lambda: self.cluster.guest("books")["id"] == self.original)

    def test_a_drain_counts_the_original_and_does_not_keep_it_from_coming_back(self):
        self.begin_replacement(archivers=1)
        self.assertEqual([host["replicas"] for host in self.cluster.status()["hosts"]], [2, 2, 2])
        for host in self.cluster.ids("h"):
            self.assertEqual(self.cluster.admin("c1", "PUT", f"/v1/hosts/{host}/drain").status, 204)
        self.lose_archive()
        self.check_ledger(PAYMENTS)

    def test_the_original_comes_back_with_the_callers_token_of_its_successor(self):
        self.begin_replacement(archivers=1, is_closed=True)
        self.cluster.run("caller-token", "books", "--open")
        self.lose_archive()
        self.check_ledger(PAYMENTS)

    def test_a_successor_whose_host_dies_takes_the_originals_fourth(self):
        self.begin_replacement(archivers=1, hosts=4)
        self.end(self.cluster.seats("books")[0])
        self.cluster.admin("a1", "PUT", "/v1/fault", {})
        self.check_ledger(PAYMENTS)

    def test_most_of_the_originals_hosts_are_not_forgotten_though_the_successor_has_left_one(self):
        self.begin_replacement(archivers=1, hosts=4)
        first, second, _ = self.cluster.seats("books")
        self.end(first)
        wait_until("the successor has left it", lambda: first not in self.cluster.seats("books"))
        self.end(second)
        self.await_down(first, second)
        self.cluster.run("forget", first)
        self.assertRefused(self.cluster.run("forget", second, check=False), "the restore of books", "--force")

    @open_bug
    def test_a_host_that_died_amid_the_restore_is_forgotten_once_the_original_is_discarded(self):
        self.begin_replacement(archivers=1, hosts=4)
        dead = self.cluster.seats("books")[0]
        wait_until("it reports the original", lambda: any(key.endswith(f"/kept/{dead}") for key in self.etcd().items("/tercet/")))
        self.end(dead)
        self.cluster.admin("a1", "PUT", "/v1/fault", {})
        self.check_ledger(PAYMENTS)
        wait_until("the original is discarded", lambda: not any("/set-aside/" in key for key in self.etcd().items("/tercet/")))
        wait_until("the successor has left it", lambda: dead not in self.cluster.seats("books"))
        self.await_down(dead)
        result = self.cluster.run("forget", dead, check=False)
        demand("may be the last copy" not in result.stderr, result.stderr)
        self.assertEqual(result.returncode, 0, result.stderr)

    def test_a_rebuild_says_how_to_keep_the_original(self):
        self.begin_replacement(archivers=1)
        cluster = self.cluster
        self.end(*self.commands)
        shutil.rmtree(cluster.folder / "etcd")
        self.assertIn("this may be the only copy: force its rebuild", self.rebuild_site())
        cluster.run("rebuild", "--force", self.original, "--hosts=3", "--wait=1s", check=False)
        wait_until("it has heard of its seal", lambda: cluster.guest("books")["state"] == "halted")
        cluster.run("restore", "books", "--from-archive", "--replace")
        self.check_ledger(PAYMENTS)
