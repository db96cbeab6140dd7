"""The file of a planned move has one successor, whatever becomes of etcd."""

import shutil

from harness import fresh_key, request
from sites import SiteTest


class UsedFiles(SiteTest):
    def stop_shop(self, archivers):
        self.file = self.start(hosts=3, gateways=1, archivers=archivers).folder / "final"
        self.open_shop("shop")
        self.cluster.run("stop", "shop", "--yes", "--backup", self.file)

    def continue_a_copy(self):
        self.key = fresh_key()
        self.cluster.run("restore", "shop", shutil.copy(self.file, self.file.with_name("copy")), "--continue")
        self.assertEqual(self.charge(1, self.key).status, 200)

    def assertGivesAFork(self):
        self.assertIn("reviewed", self.cluster.run("restore", "twin", self.file, "--continue").stdout)
        self.assertProblem(request("POST", self.cluster.guest("twin")["url"] + "/charge", {"card": 1, "amount": 5}, self.key), 423)
        self.assertEqual(self.bank.arrivals, [1])

    def test_a_copy_of_a_file_is_not_continued_on_another_cluster(self):
        self.stop_shop(archivers=3)
        self.continue_a_copy()
        self.start(hosts=3)
        self.assertGivesAFork()

    def test_the_archive_gives_a_fork_though_only_another_cluster_saw_the_file_used(self):
        self.stop_shop(archivers=1)
        first = self.cluster
        self.start(hosts=3, archivers=1).run("restore", "shop", self.file)
        for decision in ("--release", "--accept-keys"):
            self.cluster.run("calls", "shop", decision)
        self.assertEqual(self.charge(1, key := fresh_key()).status, 200)
        self.cluster = first
        first.run("restore", "shop", "--from-archive")
        self.assertProblem(self.charge(1, key), 423)
        self.assertEqual(self.bank.arrivals, [1])

    def test_so_it_does_after_a_stop_whose_file_cannot_be_continued(self):
        self.stop_shop(archivers=1)
        cluster = self.cluster
        cluster.run("restore", "shop", self.file)
        cluster.run("calls", "shop", "--release")
        self.assertIn("--continue` refuses", cluster.run("stop", "shop", "--yes", "--backup", self.file).stderr)
        cluster.run("restore", "shop", "--from-archive")
        self.assertEqual(cluster.guest("shop")["hold"], "review")

    def test_a_lost_etcd_without_archivers_continues_no_file(self):
        self.stop_shop(archivers=0)
        self.continue_a_copy()
        self.lose_site()
        self.open_new_site()
        self.assertGivesAFork()

    def test_a_new_site_knows_that_it_was_used(self):
        self.stop_shop(archivers=1)
        self.continue_a_copy()
        self.lose_site()
        self.open_new_site("a1")
        self.assertRefused(self.cluster.run("restore", "twin", self.file, "--continue", check=False), "restored already")

    def test_a_new_site_with_the_same_archivers_continues_an_unused_file(self):
        self.stop_shop(archivers=1)
        self.lose_site()
        self.open_new_site("a1")
        self.continue_a_copy()
