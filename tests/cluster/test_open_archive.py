"""Open bugs of the archive."""

import shutil
import time

from fake_s3 import BucketTest
from harness import fresh_key, request
from open_bugs import demand, open_bug
from sites import SiteTest, flip_a_bit
from tills import PAYMENT


class StoppedGuests(SiteTest):
    def setUp(self):
        self.start(hosts=3, archivers=3).deploy("till")
        self.pay()
        self.await_archived()
        self.cluster.run("stop", "till", "--yes")

    @open_bug
    def test_archivers_that_lose_their_disks_in_turn_refill_each_other(self):
        for archiver in ("a1", "a2", "a3"):
            self.end(archiver)
            shutil.rmtree(self.archive_of(archiver))
            self.launch(archiver, flags=["--close-every=1s"])
            self.await_catalogs(archiver, 2)
        restored = self.restore()
        demand(restored.returncode == 0, restored.stderr)

    @open_bug
    def test_archivers_mend_each_others_files(self):
        self.launch("a1", "a2", "a3", flags=["--close-every=1s"])
        for archiver, pattern in (("a1", "blob-*"), ("a2", "blob-*"), ("a3", "entries-*")):
            self.await_catalogs(archiver, 1)
            flip_a_bit(next(self.archive_of(archiver).glob(pattern)))
        restored = self.restore()
        demand(restored.returncode == 0, restored.stderr)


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


class CopiesInS3(BucketTest):
    @open_bug
    def test_a_guest_whose_stop_the_copy_lacks_does_not_serve_again(self):
        self.open_till()
        self.launch("a1", flags=["--close-every=1h"])
        self.pay()
        self.cluster.run("stop", "till", "--yes")
        self.restore_from_s3()
        till = self.cluster.guest("till")
        demand(not till or till["awaits_review"], "the stopped guest serves, with 1 of its 2 payments")
