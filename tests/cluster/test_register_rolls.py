"""What the last release recorded of stops, files and credentials holds during a roll, and after it."""

import faults
from going_back import GoingBack
from harness import BUILD, tercet, wait_until
from test_rolling_upgrade import LAST_RELEASE
from tills import TillTest


class RegisterRolls(GoingBack):
    def setUp(self):
        super().setUp()
        cluster = self.start(nodes_build=LAST_RELEASE, hosts=7, archivers=3)
        self.ann, self.used, self.unused = (cluster.folder / name for name in ("ann.json", "used", "unused"))
        cluster.run("token", "ann", "--out", self.ann)
        cluster.deploy("till", "payments", "--on=h1,h2,h3")
        for name, file in (("first", self.used), ("second", self.unused)):
            self.open_shop(name)
            cluster.run("stop", name, "--yes", "--backup", file)
        cluster.run("restore", "first", self.used, "--continue")

    def roll_all_but_a_host(self):
        self.cluster.kill("c1", "g1", *self.cluster.ids("a"), *self.cluster.ids("h")[:-1])
        self.cluster.up()
        self.cluster.await_whole()

    def finish_the_roll(self):
        self.cluster.kill("h7")
        self.cluster.up()
        wait_until("the format rises", lambda: self.cluster.status()["format"] == 6)

    def withdraw_and_put_etcd_back(self):
        """The till's hosts miss its stop."""
        cluster = self.cluster
        cluster.run("token", "ann", "--revoke")
        cluster.kill("h1", "h2", "h3")
        cluster.run("stop", "till", "--yes", "--force")
        self.assertEqual(self.charge(1, name="first").status, 200)  # So most archivers have synced.
        cluster.kill("e1", "c1", "g1", *cluster.ids("a"))
        self.put_back("etcd")
        cluster.up()

    def check(self):
        cluster = self.cluster
        wait_until("the till is not listed", lambda: not cluster.guest("till"))
        wait_until("the token is refused", lambda: "revoked" in tercet("status", "--cluster", self.ann, check=False).stderr)
        self.assertRefused(cluster.run("restore", "twin", self.used, "--continue", check=False), "restored already")
        cluster.run("restore", "second", self.unused, "--continue")
        self.assertEqual(self.charge(2, name="second").status, 200)

    def test_an_old_etcd_revives_nothing_while_the_cluster_still_has_format_5(self):
        self.roll_all_but_a_host()
        self.copy("etcd")
        self.cluster.await_whole()
        self.withdraw_and_put_etcd_back()
        self.assertEqual(self.cluster.status()["format"], 5)
        self.check()

    def test_the_status_names_the_archiver_that_the_format_waits_for(self):
        cluster = self.cluster
        self.roll_all_but_a_host()
        with faults.cut_off(cluster, "a3"):
            wait_until("it is missed", lambda: any(each["state"] == "down" for each in cluster.status()["archivers"]))
            cluster.kill("h7")
            cluster.up()
            advice = "keeps format 5 until these archivers are up, or are forgotten: a3."
            wait_until("it says so", lambda: advice in cluster.run("status", check=False).stdout)
        wait_until("the format rises", lambda: cluster.status()["format"] == 6)

    def test_an_etcd_from_before_the_roll_revives_nothing_after_it(self):
        self.copy("etcd")
        self.roll_all_but_a_host()
        self.finish_the_roll()
        self.withdraw_and_put_etcd_back()
        self.check()

    def test_a_site_of_the_last_release_is_restored_with_its_tokens_and_files(self):
        cluster = self.cluster
        cluster.run("stop", "till", "--yes")
        self.assertEqual(self.charge(1, name="first").status, 200)
        self.destroy_site()
        cluster.up()
        cluster.run("restore", "--site", "--accept-loss")
        self.assertEqual([guest["name"] for guest in cluster.status()["guests"]], ["first"])
        tercet("status", "--cluster", self.ann)
        cluster.run("token", "ann", "--revoke")
        self.check()


class RollsBack(TillTest):
    def lead_with(self, build):
        cluster = self.cluster
        cluster.kill("c1")
        cluster.up(nodes_build=build)
        cluster.await_whole()
        wait_until("the leader has written to etcd", lambda: cluster.run(
            "token", "ann", "--out", cluster.folder / "ann.json", check=False).returncode == 0)

    def test_the_archive_gives_the_namesake_that_the_last_release_started_later(self):
        cluster = self.start(nodes_build=LAST_RELEASE, hosts=4, archivers=3)
        cluster.deploy("till")
        self.pay()
        self.lead_with(BUILD)
        self.lead_with(LAST_RELEASE)
        cluster.run("stop", "till", "--yes")
        cluster.deploy("till")
        self.assertEqual([self.pay(), self.pay()], [1, 2])
        cluster.run("stop", "till", "--yes")
        self.lead_with(BUILD)
        cluster.run("restore", "till", "--from-archive", "--accept-loss")
        self.assertEqual(self.pay(), 3)
