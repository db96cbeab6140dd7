"""Open bugs of the archive."""

import time

from fake_s3 import BucketTest
from harness import fresh_key, request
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
