"""A site is lost before, amid or after the roll of its three archivers, and this release restores it."""

import shutil
import signal

from harness import TERCET, wait_until
from shops import Shoppers, ShopTest
from sites import SiteTest
from test_rolling_upgrade import LAST_RELEASE, NEWEST_FORMAT
from tills import TillTest


class LostSites(ShopTest):
    def lose_site_after(self, roll):
        """One archiver's disk is lost too. Every card must be charged once, and every reply be kept."""
        cluster = self.start(nodes_build=LAST_RELEASE, hosts=4, archivers=3)
        url = self.open_shop("shop", "--archive=all")
        self.await_archived()
        with Shoppers({"shop": url}) as shoppers:
            roll()
            self.await_archived()
            before = len(shoppers.replies)
            wait_until("the shop has served on", lambda: len(shoppers.replies) > before + 20)
            self.destroy_site()
        shutil.rmtree(cluster.folder / "archive/a2")
        cluster.up()
        cluster.run("restore", "--site")

        replies = shoppers.replies
        for card in [*sorted(replies)[:10], *sorted(replies)[-20:], *(shoppers.sent.keys() - replies.keys())]:
            again = self.charge(card, shoppers.sent[card][1])
            self.assertEqual((again.status, again.body), (200, replies.get(card, again.body)), f"card {card}")
        self.assertEqual({len(keys) for keys in self.bank.keys.values()}, {1})
        self.assertEqual(cluster.insist("shop", "GET", "/approved").json["approved"], 5 * len(self.bank.keys))

    def restart(self, *nodes):
        for node in nodes:
            self.cluster.kill(node, how=signal.SIGTERM)
            self.cluster.up()
            self.cluster.await_whole()
            self.await_archived()

    def test_before_the_roll(self):
        self.lose_site_after(lambda: None)

    def test_amid_the_roll(self):
        self.lose_site_after(lambda: self.restart("c1", "a1", "g1"))

    def test_just_after_the_roll(self):
        def roll():
            self.restart("c1", "g1", *self.cluster.ids("h"), *self.cluster.ids("a"))
            wait_until("the format has risen", lambda: self.cluster.guest("shop")["format"] == NEWEST_FORMAT)
        self.lose_site_after(roll)


class Refills(SiteTest):
    def test_a_roll_does_not_wait_for_an_old_archiver_that_a_newer_will_not_refill(self):
        """Only the real 0.3.0 waits for that."""
        cluster = self.start(nodes_build=LAST_RELEASE, hosts=3, archivers=3, machines=3)
        for node in ("c1", "a1"):
            self.programs[node] = TERCET
            self.launch(node)
        self.end("a3")
        cluster.deploy("till")
        self.pay()
        cluster.run("stop", "till", "--yes")
        self.launch("a3")
        for archiver in ("a3", "a2"):
            self.assertRefused(cluster.run("roll", "--machine=m2", "--no-drain", "--run=false", "--patience=60s", check=False),
                               "`false` failed")
            self.programs[archiver] = TERCET
            self.launch(archiver)


class ShortRestores(TillTest):
    def test_amid_the_roll_a_second_restore_waits_for_consent_too(self):
        cluster = self.start(nodes_build=LAST_RELEASE, hosts=3, archivers=3)
        cluster.deploy("till")
        self.pay()
        self.await_archived()
        cluster.kill("c1")
        cluster.up()
        cluster.await_whole()
        wait_until("the leader has the register", lambda: cluster.run(
            "token", "anyone", "--out", cluster.folder / "anyone.json", check=False).returncode == 0)
        cluster.run("stop", "till", "--yes", "--force")
        for flags in ([], ["--replace"]):
            self.assertIn("once you accept", cluster.run("restore", "till", "--from-archive", *flags).stdout)
        cluster.run("calls", "till", "--release")
        self.assertEqual(self.pay(), 2)
