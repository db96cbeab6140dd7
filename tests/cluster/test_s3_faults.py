"""The archive's copy in a store that misbehaves, and from a folder that does."""

import shutil
import time

from fake_s3 import BucketTest
from harness import wait_until


class Stores(BucketTest):
    def test_a_page_of_the_listing_may_be_empty(self):
        self.bucket.first_page_is_empty = True
        self.open_till()
        self.restore_from_s3()
        self.assertEqual(self.pay(), 2)

    def test_a_refill_slows_down_when_it_is_told_to(self):
        self.open_till()
        first_asked = {}

        def throttle(method, name):
            is_file = method == "GET" and name.endswith(".0")
            return is_file and time.monotonic() < first_asked.setdefault("at", time.monotonic()) + 2 and 503
        self.bucket.failure = throttle
        self.restore_from_s3()
        self.assertEqual(self.pay(), 2)

    def test_a_refill_repeats_a_request_that_has_timed_out(self):
        self.open_till()
        timeouts = [(400, b"<Error><Code>RequestTimeout</Code></Error>")]
        self.bucket.failure = lambda method, name: method == "GET" and name.endswith(".0") and timeouts and timeouts.pop()
        self.restore_from_s3()
        self.assertEqual((timeouts, self.pay()), ([], 2))

    def test_an_object_that_cannot_be_read_costs_only_its_guest_and_stays(self):
        self.restore_beside_an_object_that_gets(500)

    def test_so_does_one_in_cold_storage(self):
        self.restore_beside_an_object_that_gets((403, b"<Error><Code>InvalidObjectState</Code></Error>"))

    def restore_beside_an_object_that_gets(self, failure):
        self.cluster.deploy("other", "probe")
        self.await_copy()
        [module] = (name for name in list(self.bucket.objects) if name.startswith("blob-"))
        self.open_till()
        self.bucket.failure = lambda *asked: asked == ("GET", module) and failure
        restored = self.restore_from_s3()
        self.assertIn(module.removesuffix(".0"), restored.stdout + restored.stderr)
        self.assertEqual(self.pay(), 2)
        self.await_copy()
        self.assertTrue(self.bucket.objects[module])

    def test_a_catalog_that_takes_effect_after_later_ones_is_replaced(self):
        self.open_till()
        late = self.bucket.objects["catalog"]
        self.pay()
        self.await_copy()
        self.end("a1")
        self.bucket.objects["catalog"] = late
        self.launch("a1")
        self.await_copy()
        self.restore_from_s3()
        self.assertEqual(self.pay(), 3)


class Stops(BucketTest):
    def test_a_guest_that_was_stopped_in_an_outage_of_s3_comes_back_only_for_a_review(self):
        self.open_till()
        self.bucket.failure = lambda method, _: method == "PUT" and 403
        self.pay()
        self.cluster.run("stop", "till", "--yes")
        self.assertIn("Brought back till, last started at", self.restore_from_s3().stdout)
        self.assertEqual(self.pay(), 2)


class Folders(BucketTest):
    def test_a_lost_file_holds_up_no_other_guest(self):
        self.bucket.failure = lambda method, _: method == "PUT" and 403
        self.cluster.deploy("other", "probe")
        self.await_archived()
        [module] = self.archive_of("a1").glob("blob-*")
        module.unlink()
        self.bucket.failure = lambda method, name: name.startswith(module.name) and 403
        self.open_till()
        self.restore_from_s3()
        self.assertEqual(self.pay(), 2)

    def test_an_old_folder_never_overtakes_the_copy(self):
        folder, old = self.archive_of("a1"), self.cluster.folder / "old"
        self.end("a1")
        shutil.copytree(folder, old)
        self.launch("a1")
        self.open_till()
        self.end("a1")
        shutil.rmtree(folder)
        old.rename(folder)
        self.launch("a1")
        catalog = self.bucket.objects["catalog"]
        for _ in range(400):
            self.pay()
        self.end("a1")
        self.log_of("a1").write_text("")
        self.launch("a1")
        wait_until("it has tried", lambda: "S3 has a later archive" in self.log_of("a1").read_text() or
                   self.bucket.objects["catalog"] != catalog)
        self.assertEqual(self.bucket.objects["catalog"], catalog)
