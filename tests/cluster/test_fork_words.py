"""Commands say when a guest is a fork, and a fork that never started hides no other guest."""

from harness import wait_until
from sites import SiteTest


class Forks(SiteTest):
    def stop_shop(self):
        file = self.start(hosts=3, archivers=1).folder / "backup"
        self.open_shop("shop")
        self.cluster.run("stop", "shop", "--yes", "--backup", file)
        return file

    def test_the_stop_of_a_fork_says_that_its_file_needs_a_review(self):
        file = self.stop_shop()
        self.cluster.run("restore", "shop", file)
        self.assertIn("--continue` refuses", self.cluster.run("stop", "shop", "--yes", "--backup", file).stderr)

    def test_a_restored_site_does_not_say_that_a_fork_serves(self):
        file = self.stop_shop()
        self.cluster.run("restore", "shop", file)
        self.await_archived()
        self.lose_site()
        self.open_new_site("a1")
        said = self.cluster.run("restore", "--site").stdout
        self.assertIn("tercet calls shop", said)
        self.assertNotIn("is serving", said)

    def test_one_that_was_stopped_before_it_started_does_not_hide_its_namesake(self):
        file, cluster = self.stop_shop(), self.cluster
        for host in cluster.ids("h"):
            cluster.admin(host, "PUT", "/v1/fault", {"cut_in": True, "cut_out": True, "peers": ["a1"]})
        self.begin("restore", "shop", file)
        wait_until("the archiver has its log", lambda: cluster.status()["archivers"][0]["guests"] == 2)
        cluster.run("stop", "shop", "--yes")
        for host in cluster.ids("h"):
            cluster.admin(host, "PUT", "/v1/fault", {})
        cluster.run("restore", "shop", "--from-archive")
