"""`restore --site` after the archivers have served several clusters."""

import shutil

from harness import wait_until
from sites import SiteTest


class FormerSites(SiteTest):
    def change_site(self, *archivers):
        self.lose_site()
        self.open_new_site(*archivers)

    def names(self):
        return [guest["name"] for guest in self.cluster.status()["guests"]]

    def test_a_cluster_that_was_given_up_unused_hides_no_token(self):
        cluster = self.start(hosts=3, archivers=1)
        self.as_ann("status")
        cluster.admin("c1", "PUT", "/v1/tenants/ann/quota", {"max_guests": 3})
        cluster.deploy("till", "payments", "--tenant=ann")
        self.change_site()
        self.launch("a1", flags=["--close-every=1s"])
        wait_until("etcd has the quota", lambda: self.etcd().items("/tercet/state/quotas/"))
        self.await_catalogs("a1", 2)
        self.change_site("a1")
        cluster.run("restore", "--site")
        wait_until("ann's token works", lambda: self.as_ann("status").returncode == 0)

    def test_a_lost_guest_whose_name_another_has_had_is_only_named(self):
        cluster = self.start(hosts=3, archivers=1)
        cluster.deploy("till", "payments", "--archive=all")
        self.assertEqual(self.pay(), 1)
        self.change_site("a1")
        cluster.deploy("till")
        cluster.run("stop", "till", "--yes")
        self.change_site("a1")
        said = cluster.run("restore", "--site").stderr
        self.assertEqual(self.names(), [])
        self.assertIn("--force brings it back", said)
        cluster.run("restore", "--site", "--force")
        self.assertEqual(self.pay(), 2)

    def test_an_archiver_that_missed_a_rebuild_revives_no_stopped_guest(self):
        cluster = self.start(hosts=3, archivers=6)
        cluster.deploy("till")
        self.assertEqual(self.pay(), 1)
        other = min(set(cluster.ids("a")) - set(cluster.guest("till")["archive"]["archivers"]))
        self.end(other)
        self.as_ann("status")
        self.launch(other, flags=["--close-every=1s"])  # Its copy of the site is now the latest.
        self.await_catalogs(other, 1)
        self.end(*self.commands)
        shutil.rmtree(cluster.folder / "etcd")
        self.launch("e1", "c1", *cluster.ids("g"), *set(cluster.ids("a")) - {other})
        rebuild = self.begin("rebuild", "--hosts=3", "--wait=1s")
        wait_until("hosts may join", lambda: self.etcd().items("/tercet/state/rebuilding"))
        self.launch(*cluster.ids("h"))
        self.assertEqual(rebuild.wait(), 0)
        self.await_archived()
        cluster.run("stop", "till", "--yes")
        self.change_site(*cluster.ids("a"))
        cluster.run("restore", "--site")
        self.assertEqual(self.names(), [])

    def test_a_guest_that_went_back_to_its_first_site_is_restored(self):
        cluster = self.start(hosts=3, archivers=1)
        cluster.deploy("till", "payments", "--archive=all")
        self.assertEqual(self.pay(), 1)
        self.end(*self.commands)
        for part in ("hosts", "etcd", "controllers"):
            shutil.copytree(cluster.folder / part, cluster.folder / f"first-{part}")
        self.change_site("a1")
        cluster.run("restore", "--site")
        cluster.run("stop", "till", "--yes")
        self.lose_site()
        for part in ("hosts", "etcd", "controllers"):
            (cluster.folder / f"first-{part}").rename(cluster.folder / part)
        self.open_new_site("a1")
        wait_until("the original has heard of its seal", lambda: cluster.guest("till")["state"] == "halted")
        self.assertRestores(1, "--replace")
        self.change_site("a1")
        cluster.run("restore", "--site")
        self.assertEqual(self.names(), ["till"])
