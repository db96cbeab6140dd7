"""Open bugs of the archive."""

import shutil
import time

from fake_s3 import BucketTest
from harness import fresh_key, request, wait_until
from open_bugs import demand, open_bug
from sites import SiteTest
from tills import PAYMENT


class Outages(SiteTest):
    @open_bug
    def test_no_payment_is_confirmed_long_after_the_archive_has_fallen_behind(self):
        url = self.start(hosts=3, archivers=1).deploy("till")
        self.await_archived()
        self.end("a1")
        for pause in (3, 0):
            status = request("POST", url + "/transfer", PAYMENT, fresh_key()).status
            time.sleep(pause)
        demand(status == 503, f"with the archive 3 s behind, a payment got {status}")


class Witnesses(SiteTest):
    @open_bug
    def test_a_replaced_archiver_is_no_witness_beside_one_that_missed_its_replacement(self):
        cluster = self.start(hosts=3, archivers=6)
        self.forget("a4", "a5", "a6")
        self.launch("a1", "a2", "a3", flags=["--set=one"])
        cluster.deploy("till", "payments", "--archive=all")
        self.await_archived()
        self.end("a1")
        self.forget("a3")
        self.launch("a4", flags=["--set=one"])
        self.pay()
        self.lose_site()
        self.open_new_site()
        self.launch("a1", "a3", flags=["--set=one"])
        demand(self.restore().returncode != 0 or self.pay() == 2, "the continuation lacks its payment")


class Histories(SiteTest):
    @open_bug
    def test_a_running_guests_history_outlasts_disks_that_are_emptied_in_turn(self):
        self.start(hosts=3, archivers=3).deploy("till", "payments", "--retention-hours=1")
        self.pay()
        moment = int(time.time()) + 1
        wait_until("the moment is past", lambda: time.time() > moment + 1)
        self.cluster.run("restore", "till", "--from-archive", "--replace")  # No gateway has that log now.
        for archiver in ("a1", "a2", "a3"):
            self.await_archived()
            self.end(archiver)
            shutil.rmtree(self.archive_of(archiver))
            self.launch(archiver)
            wait_until("it has a snapshot", lambda: any(self.archive_of(archiver).glob("snapshot-*")))
        restored = self.restore("--replace", time.strftime("--until=%Y-%m-%dT%H:%M:%SZ", time.gmtime(moment)))
        demand(restored.returncode == 0, restored.stderr)


class CopiesInS3(BucketTest):
    @open_bug
    def test_a_guest_that_was_stopped_in_an_outage_of_s3_does_not_serve_again(self):
        self.open_till()
        self.bucket.failure = lambda method, _: method == "PUT" and 403
        self.pay()
        self.cluster.run("stop", "till", "--yes")
        self.restore_from_s3()
        till = self.cluster.guest("till")
        demand(not till or till["awaits_review"], "the stopped guest serves, with 1 of its 2 payments")
