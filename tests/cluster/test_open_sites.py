"""Open bugs that follow the loss of etcd, a zone or a whole site."""

import shutil

from going_back import GoingBack
from harness import fresh_key, request, wait_until
from open_bugs import demand, open_bug
from sites import SiteTest
from test_rolling_upgrade import LAST_RELEASE
from tills import PAYMENT, TillTest

PARTS = ("hosts", "etcd", "controllers")


class Sites(SiteTest):
    def open_till(self):
        self.start(hosts=3, archivers=1).deploy("till", "payments", "--archive=all")
        self.assertEqual(self.pay(), 1)
        return self.cluster

    def switch_site(self, old, new):
        """The archiver goes along, and each site keeps its other disks."""
        folder = self.cluster.folder
        self.end(*self.commands)
        for part in PARTS:
            (folder / part).rename(folder / f"{old}-{part}")
            if (folder / f"{new}-{part}").exists():
                (folder / f"{new}-{part}").rename(folder / part)
        self.open_new_site("a1")

    @open_bug
    def test_a_second_failover_to_the_same_etcd_restores_a_guest_that_had_gone_back(self):
        cluster = self.open_till()
        self.switch_site("first", "standby")
        cluster.run("restore", "--site")
        wait_until("it is marked", lambda: not self.etcd().items("/tercet/state/routes/restoring-site"))
        cluster.run("stop", "till", "--yes")
        self.switch_site("standby", "first")
        wait_until("the original has heard of its seal", lambda: cluster.guest("till")["state"] == "halted")
        self.assertRestores(1, "--replace")
        self.switch_site("first", "standby")
        done = cluster.run("restore", "--site", check=False)
        demand(done.returncode != 0 or cluster.guest("till"), "the restore succeeded without the guest")

    @open_bug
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
        demand(not cluster.guest("till"), "the discarded guest serves again")


class Losses(GoingBack, TillTest):
    @open_bug
    def test_the_loss_of_one_zone_of_two_loses_no_acknowledged_payment(self):
        cluster = self.start(hosts=3, machines=3, zones=2, gateways=1, archivers=0)
        url = cluster.deploy("till")
        self.assertEqual([cluster.nodes[node]["zone"] for node in ("g1", "h1", "h2", "h3")], ["z1", "z1", "z2", "z1"])
        self.assertEqual(self.pay(), 1)
        cluster.kill("h2")
        headers = fresh_key() | {"Prefer": "respond-async"}
        wait_until("it is saved", lambda: request("POST", url + "/transfer", PAYMENT, headers).status == 202)
        cluster.kill("g1", "h1", "h3")
        self.wipe("hosts/h1", "hosts/h3")
        cluster.up()
        wait_until("it recovers", lambda: cluster.run("recover", "till", "--force", check=False).returncode == 0)
        demand(self.pay() == 3, "one of two acknowledged payments is lost")

    @open_bug
    def test_an_old_etcd_revives_no_token_though_all_that_knew_of_its_withdrawal_lost_their_disks(self):
        cluster = self.start(hosts=3, archivers=1)
        self.assertEqual(self.as_ann("status").returncode, 0)
        self.copy("etcd")
        cluster.run("token", "ann", "--revoke")
        cluster.down()
        self.put_back("etcd")
        self.wipe("controllers/c1", "archive/a1")
        cluster.up()
        demand(self.as_ann("status").returncode != 0, "the revoked token works again")

    @open_bug
    def test_the_archive_restores_a_guest_of_format_3_after_a_rebuild_has_refused_all(self):
        cluster = self.start(nodes_build=LAST_RELEASE, hosts=7)
        cluster.deploy("till", "payments", "--on=h1,h2,h3")
        cluster.down()
        cluster.up(archivers=1)
        self.assertEqual(self.pay(), 1)
        self.await_archived()
        cluster.down()
        for part in ("etcd", "hosts/h1", "hosts/h2"):
            shutil.rmtree(cluster.folder / part)
        self.rebuild()
        self.assertIsNone(cluster.guest("till"))
        done = cluster.run("restore", "till", "--from-archive", "--force", check=False)
        demand("not every node has joined" not in done.stderr, done.stderr)
        self.assertEqual(done.returncode, 0, done.stderr)
