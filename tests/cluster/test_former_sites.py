"""`restore --site` after the archivers have served several clusters."""

import shutil

from harness import wait_until, wasm
from sites import SiteTest


class FormerSites(SiteTest):
    def change_site(self, *archivers):
        self.lose_site()
        self.open_new_site(*archivers)

    def switch_site(self, old, new):
        """The archiver goes along, and each site keeps its other disks."""
        folder = self.cluster.folder
        self.end(*self.commands)
        for part in ("hosts", "etcd"):
            (folder / part).rename(folder / f"{old}-{part}")
            if (folder / f"{new}-{part}").exists():
                (folder / f"{new}-{part}").rename(folder / part)
        self.open_new_site("a1")

    def open_till(self):
        self.start(hosts=3, archivers=1).deploy("till", "payments", "--archive=all")
        self.assertEqual(self.pay(), 1)
        return self.cluster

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

    def test_a_lost_guest_keeps_its_name_until_it_is_discarded(self):
        cluster = self.open_till()
        number = cluster.guest("till")["id"]
        self.change_site("a1")
        self.assertRefused(cluster.run("deploy", "till", wasm("payments"), check=False), f"tercet discard {number} --force")
        cluster.run("discard", number, "--force")
        cluster.deploy("till", "payments", "--archive=all")
        self.change_site("a1")
        cluster.run("restore", "--site")
        self.assertEqual(self.pay(), 1)

    def test_a_guest_that_was_discarded_does_not_come_back_with_a_site(self):
        cluster = self.open_till()
        number = cluster.guest("till")["id"]
        self.end(*self.commands)
        for part in ("etcd", "hosts/h1", "hosts/h2"):
            shutil.rmtree(cluster.folder / part)
        self.assertIn("tercet discard", self.rebuild_site())
        wait_until("it is discarded", lambda: cluster.run("discard", number, "--force", check=False).returncode == 0)
        self.switch_site("rebuilt", "standby")
        cluster.run("restore", "--site")
        self.assertEqual(self.names(), [])

    def test_a_new_site_starts_no_guest_before_its_archivers_have_joined(self):
        cluster = self.open_till()
        self.change_site()
        self.assertIn(b"--no-archive", cluster.admin("c1", "PUT", "/v1/tenants/ann/quota", {"max_guests": 3}).body)
        self.launch("a1")
        self.assertRefused(cluster.run("deploy", "till", wasm("payments"), check=False), "nobody has stopped")

    def test_an_archiver_that_missed_a_rebuild_revives_no_stopped_guest(self):
        cluster = self.start(hosts=3, archivers=6)
        cluster.deploy("till")
        self.assertEqual(self.pay(), 1)
        other = min(set(cluster.ids("a")) - set(cluster.guest("till")["archive"]["archivers"]))
        self.end(other)
        self.as_ann("status")
        self.end(*self.commands)
        shutil.rmtree(cluster.folder / "etcd")
        self.launch("e1", "c1", *cluster.ids("g"), *set(cluster.ids("a")) - {other})
        wait_until("it is forgotten", lambda: cluster.run("forget", other, check=False).returncode == 0)
        rebuild = self.begin("rebuild", "--hosts=3", "--wait=1s")
        wait_until("hosts may join", lambda: self.etcd().items("/tercet/state/rebuilding"))
        self.launch(*cluster.ids("h"))
        self.assertEqual(rebuild.wait(), 0)
        self.await_archived()
        cluster.run("stop", "till", "--yes")
        self.change_site(*cluster.ids("a"))
        cluster.run("restore", "--site")
        self.assertEqual(self.names(), [])

    def test_a_second_failover_to_the_same_etcd_restores_a_guest_that_had_gone_back(self):
        cluster = self.open_till()
        self.switch_site("first", "standby")
        cluster.run("restore", "--site")
        self.assertEqual(self.pay(), 2)
        cluster.run("stop", "till", "--yes")
        self.switch_site("standby", "first")
        wait_until("the original is no longer listed", lambda: not self.names())
        self.assertRestores(2)
        self.switch_site("first", "standby")
        cluster.run("restore", "--site")
        self.assertEqual(self.pay(), 4)

    def test_a_first_site_that_is_taken_up_again_gets_the_guest_as_the_standby_left_it(self):
        cluster = self.open_till()
        self.switch_site("first", "standby")
        cluster.run("restore", "--site")
        self.assertEqual(self.pay(), 2)
        self.switch_site("standby", "first")
        cluster.run("restore", "--site")
        self.assertEqual(self.pay(), 3)
