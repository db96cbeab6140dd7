"""When too many copies are destroyed something is lost, and no guest serves before its user has been told."""

import calendar
import re
import shutil
import time

from going_back import GoingBack
from harness import fresh_key, request, wait_until
from ledgers import LARGE, LargeLedgerTest
from sites import SiteTest, flip_a_bit
from tills import PAYMENT


class Seats(GoingBack, SiteTest):
    def lose_one_zone_of_two(self, archivers):
        """It had both seats that saved the second payment."""
        cluster = self.start(hosts=3, machines=3, zones=2, gateways=1, archivers=archivers)
        url = cluster.deploy("till")
        self.assertEqual([cluster.nodes[node]["zone"] for node in ("g1", "h1", "h2", "h3")], ["z1", "z1", "z2", "z1"])
        self.assertEqual(self.pay(), 1)
        cluster.kill("h2")
        headers = fresh_key() | {"Prefer": "respond-async"}
        wait_until("it is saved", lambda: request("POST", url + "/transfer", PAYMENT, headers).status == 202)
        cluster.kill("g1", "h1", "h3")
        self.wipe("hosts/h1", "hosts/h3")
        cluster.up()
        wait_until("it says why it waits", lambda: cluster.guest("till")["reason"])
        self.assertEqual(request("POST", url + "/transfer", PAYMENT).status, 503)
        self.assertRefused(cluster.run("recover", "till", check=False), "can lose payments", "--force")

    def test_with_no_archive_only_the_operators_word_gives_up_what_a_zone_had(self):
        self.lose_one_zone_of_two(archivers=0)
        self.cluster.run("recover", "till", "--force")
        self.assertEqual(self.pay(), 2)

    def test_the_archive_has_what_was_saved_while_a_seat_was_down(self):
        self.lose_one_zone_of_two(archivers=3)
        self.assertIn("behind its archive", self.cluster.run("recover", "till", "--force").stdout)
        self.assertEqual(self.pay(), 3)

    def test_so_it_has_if_both_other_disks_go_back_with_etcd_and_the_gateway_is_lost(self):
        cluster = self.start(hosts=3, gateways=1, archivers=3)
        url = cluster.deploy("till")
        self.assertEqual(self.pay(), 1)
        cluster.down()
        parts = ("etcd", "hosts/h1", "hosts/h2")
        self.keep(*parts)
        cluster.up()
        cluster.await_whole()
        cluster.kill("h3")
        self.await_reason("till", "h3")
        headers = fresh_key() | {"Prefer": "respond-async"}
        wait_until("it is saved", lambda: request("POST", url + "/transfer", PAYMENT, headers).status == 202)
        self.end("g1", "c1", "e1", "h1", "h2")
        self.put_back(*parts)
        cluster.up()
        self.await_reason("till", "older than its archive")
        self.assertEqual(request("POST", url + "/transfer", PAYMENT).status, 503)
        self.assertIn("behind its archive", cluster.run("recover", "till", "--force").stdout)
        self.assertEqual(self.pay(), 3)


class Archivers(SiteTest):
    def test_a_site_that_is_lost_while_its_lone_archiver_is_down_names_a_moment_before_what_is_missing(self):
        self.start(hosts=3, archivers=1).deploy("till")
        self.await_archived()
        self.end("a1")
        lost_from = time.time()
        self.assertEqual(self.pay(), 1)
        self.lose_site()
        self.open_new_site("a1")
        [moment] = re.findall(r"as it was at (\S+Z)\. Replies .* may be missing", self.restore().stdout)
        self.assertLessEqual(calendar.timegm(time.strptime(moment, "%Y-%m-%dT%H:%M:%SZ")), lost_from)
        self.assertEqual(self.cluster.guest("till")["hold"], "possible-loss")

    def test_a_stopped_guest_that_is_left_on_one_of_three_comes_back_only_for_a_review(self):
        cluster = self.start(hosts=3, archivers=3)
        self.await_counting()
        self.end("a3")
        cluster.deploy("till")
        self.assertEqual(self.pay(), 1)
        cluster.run("stop", "till", "--yes")
        self.end("a2")
        shutil.rmtree(self.archive_of("a2"))
        self.launch("a2", "a3")
        wait_until("both have fetched it", lambda: all(
            "fetched the stopped guest" in self.log_of(each).read_text() for each in ("a2", "a3")))
        self.assertRefused(self.restore(), "can vouch", "--force")
        self.assertIn("may not know all calls", self.restore("--force").stdout)
        cluster.run("calls", "till", "--release")
        self.assertEqual(self.pay(), 2)


class CorruptionOnALoneArchiver(LargeLedgerTest, SiteTest):
    def stop_corrupt_and_restore(self, pattern, parts, *flags):
        cluster = self.start(hosts=3, archivers=1)
        self.open_ledger(*flags)
        cluster.run("restore", "books", "--from-archive", "--replace", "--force")  # So the archive has a snapshot.
        cluster.run("stop", "books", "--yes")
        wait_until("its module has parity", lambda: any(self.archive_of("a1").glob("parity-blob-*")))
        self.end("a1")
        for file in self.archive_of("a1").glob(pattern):
            for part in range(1, parts):
                flip_a_bit(file, file.stat().st_size * part // parts)
        self.launch("a1")
        self.assertRefused(self.restore(name="books"), "cannot be replayed", "damaged")
        self.assertIsNone(cluster.guest("books"))

    def test_two_places_of_a_module_are_reported(self):
        self.stop_corrupt_and_restore("blob-*", 3)

    def test_so_is_a_large_ledger(self):
        self.stop_corrupt_and_restore("pages-*", 8, *LARGE)
