"""The archivers of a set keep each other's copies of stopped guests whole."""

import os
import shutil
import time

from harness import wait_until
from ledgers import LARGE, PAYMENTS, LargeLedgerTest
from sites import SiteTest, flip_a_bit


class RefillTest(SiteTest):
    def is_refilling(self, archiver):
        return next(each for each in self.cluster.status()["archivers"] if each["id"] == archiver).get("refilling")

    def restart(self, archiver, flags=()):
        self.launch(archiver, flags=flags)
        wait_until(f"{archiver} is refilled", lambda: not self.is_refilling(archiver))

    def empty(self, archiver):
        self.end(archiver)
        shutil.rmtree(self.archive_of(archiver))

    def await_line(self, archiver, words):
        wait_until(f"{archiver} says: {words}", lambda: words in self.log_of(archiver).read_text())

    def stop_till(self):
        self.cluster.deploy("till")
        self.pay()
        self.await_archived()
        self.cluster.run("stop", "till", "--yes")


class EmptyDisks(RefillTest):
    def test_archivers_that_lose_their_disks_in_turn_refill_each_other(self):
        self.start(hosts=3, archivers=3)
        self.stop_till()
        for archiver in ("a1", "a2", "a3"):
            self.empty(archiver)
            self.restart(archiver)
        self.assertRestores(1)

    def test_a_copy_of_the_archiver_that_was_behind_is_no_witness(self):
        self.start(hosts=3, archivers=3).deploy("till")
        self.pay()
        self.await_archived()
        self.end("a3")
        self.pay()
        self.cluster.run("stop", "till", "--yes")
        self.end("a2")
        self.empty("a1")
        self.launch("a3")
        self.launch("a1")
        self.await_line("a1", "guest till from a3")
        self.assertTrue(self.is_refilling("a1"))
        self.assertRefused(self.restore(), "0 of the 3 archivers")
        self.launch("a2")
        self.restart("a1")
        self.end("a2")
        self.assertRestores(2)

    def test_archivers_that_are_replaced_in_turn_hand_a_stopped_guest_on(self):
        self.start(hosts=3, archivers=6)
        self.forget("a4", "a5", "a6")
        self.launch("a1", "a2", "a3", flags=["--set=one"])
        self.stop_till()
        for old, new in (("a1", "a4"), ("a2", "a5"), ("a3", "a6")):
            self.forget(old)
            self.restart(new, flags=["--set=one"])
        self.assertRestores(1)

    def test_a_guest_that_has_expired_is_not_fetched_back(self):
        self.start(hosts=3, archivers=3)
        self.stop_till()
        flags = ["--close-every=1s", "--keep-stopped=1s"]
        self.launch("a1", flags=flags)
        wait_until("it has expired", lambda: self.cluster.status()["archivers"][0]["guests"] == 0)
        self.end("a1")
        self.log_of("a1").write_text("")
        self.restart("a1", flags)
        self.assertNotIn("fetched", self.log_of("a1").read_text())

    def test_a_roll_waits_for_an_archiver_that_cannot_hear_the_others(self):
        cluster = self.start(hosts=3, archivers=3, machines=3)
        self.stop_till()
        cluster.run("inject", "a2", "--delay=10s", "--peer=a1")
        self.empty("a1")
        self.launch("a1")
        rolled = cluster.run("roll", "--machine=m2", "--run=false", "--patience=1s", check=False)
        self.assertRefused(rolled, "a1 has started, and counts only once it has heard a2")


class MissedEvents(RefillTest):
    def replace_disks_at_a_new_site(self):
        self.lose_site()
        self.open_new_site("a1", "a2", "a3")
        self.restart("a3")
        for archiver in ("a1", "a2", "a3"):
            self.empty(archiver)
            self.restart(archiver)

    def test_a_stop_that_one_archiver_missed_is_refilled_at_the_next_site(self):
        self.start(hosts=3, archivers=3).deploy("till")
        self.pay()
        self.await_archived()
        self.end("a3")
        self.cluster.run("stop", "till", "--yes")
        self.replace_disks_at_a_new_site()
        self.assertRestores(1)

    def test_so_is_one_that_no_archiver_saw_in_etcd(self):
        self.start(hosts=3, archivers=3).deploy("till")
        self.pay()
        self.await_archived()
        for archiver in ("a1", "a2", "a3"):
            self.cluster.admin(archiver, "PUT", "/v1/fault", {"cut_etcd": True})
        self.cluster.run("stop", "till", "--yes")
        self.replace_disks_at_a_new_site()
        self.assertRestores(1, "--accept-loss")

    def go_back_to_an_earlier_folder(self):
        """Only a2 is left with the second payment."""
        self.start(hosts=3, archivers=3).deploy("till", "payments", "--archive=all")
        self.pay()
        self.await_archived()
        self.end("a1")
        shutil.copytree(self.archive_of("a1"), self.cluster.folder / "old")
        self.restart("a1")
        self.end("a3")
        self.assertEqual(self.pay(), 2)
        self.cluster.run("stop", "till", "--yes")
        self.end("a2")
        self.empty("a1")
        (self.cluster.folder / "old").rename(self.archive_of("a1"))

    def check_that_a_restore_waits_for_a2(self, words="0 of the 3 archivers"):
        self.assertRefused(self.restore(), words)
        self.restart("a2")
        self.await_counting()
        self.assertRestores(2)

    def test_an_earlier_copy_of_its_own_folder_is_no_witness(self):
        self.go_back_to_an_earlier_folder()
        self.launch("a1", "a3")
        self.check_that_a_restore_waits_for_a2()

    def test_an_earlier_copy_of_its_own_folder_is_no_witness_after_the_site_is_lost(self):
        self.go_back_to_an_earlier_folder()
        self.lose_site()
        self.open_new_site("a1", "a3")
        self.check_that_a_restore_waits_for_a2("most archivers must answer")

    def test_a_running_guests_history_outlasts_disks_that_are_emptied_in_turn(self):
        self.start(hosts=3, archivers=3).deploy("till", "payments", "--retention-hours=1")
        self.pay()
        moment = int(time.time()) + 1
        wait_until("the moment is past", lambda: time.time() > moment + 1)
        self.pay()
        self.cluster.run("restore", "till", "--from-archive", "--replace")  # No gateway has that log now.
        for archiver in ("a1", "a2", "a3"):
            self.await_archived()
            self.empty(archiver)
            self.restart(archiver)
        self.assertRestores(1, "--replace", time.strftime("--until=%Y-%m-%dT%H:%M:%SZ", time.gmtime(moment)))

    def test_a_refill_keeps_the_history_that_its_source_missed(self):
        cluster = self.start(hosts=3, archivers=3)
        cluster.deploy("till", "payments", "--retention-hours=1", "--archive=all")
        self.await_archived()
        self.end("a1")
        self.pay()
        moment = int(time.time()) + 2
        wait_until("the moment is past", lambda: time.time() > moment + 1)
        self.pay()
        cluster.run("restore", "till", "--from-archive", "--replace")
        self.launch("a1")
        self.await_archived()
        self.end("a3")
        self.pay()
        cluster.run("stop", "till", "--yes")
        self.end("a2")
        self.launch("a3")
        self.await_line("a3", "fetched the stopped guest till from a1")
        self.forget("a2")
        self.await_counting()
        self.assertRestores(1, time.strftime("--until=%Y-%m-%dT%H:%M:%SZ", time.gmtime(moment)))


class Rot(RefillTest):
    def test_a_restore_mends_what_it_needs_from_the_other_archivers(self):
        self.start(hosts=3, archivers=3)
        self.stop_till()
        self.launch("a1", "a2", "a3", flags=["--close-every=1s"])
        for archiver in ("a1", "a2", "a3"):
            self.await_catalogs(archiver, 1)
        for archiver, pattern in (("a1", "blob-*"), ("a2", "blob-*"), ("a3", "entries-*")):
            flip_a_bit(next(self.archive_of(archiver).glob(pattern)))
        self.assertRestores(1)

    def test_a_lone_archiver_mends_its_files_by_their_parity(self):
        self.start(hosts=3, archivers=1)
        self.stop_till()
        self.launch("a1", flags=["--close-every=1s"])
        self.await_catalogs("a1", 1)
        self.launch("a1")
        folder = self.archive_of("a1")
        module, log = next(folder.glob("blob-*")), next(folder.glob("entries-*"))
        for parity in (folder / f"parity-{file.name}" for file in (module, log)):
            wait_until("it has parity", lambda file=parity: file.exists() and file.stat().st_size)
        flip_a_bit(log)
        os.truncate(module, module.stat().st_size - 9)
        self.assertRestores(1)
        self.cluster.run("stop", "till", "--yes")
        self.launch("a1", flags=["--keep-stopped=0s"])
        self.assertEqual(list(folder.glob("parity-entries-*")), [])


class Scrubbing(RefillTest):
    def test_rot_is_mended_unasked_for_stopped_and_running_guests(self):
        self.start(hosts=5, archivers=3)
        self.launch("a1", flags=["--close-every=1s"])
        self.stop_till()
        self.await_catalogs("a1", 2)
        of_till = list(self.archive_of("a1").glob("entries-*"))
        self.cluster.deploy("other", "payments")
        self.await_archived()
        self.await_catalogs("a1", 2)
        rotten = [file for file in self.archive_of("a1").glob("entries-*") if not file.suffix]
        self.assertTrue(0 < len(of_till) < len(rotten))
        for file in rotten:
            flip_a_bit(file)
        self.launch("a1", flags=["--close-every=1s"])  # Its first round comes sooner than the next would.
        wait_until("it has a snapshot of the guest that runs",
                   lambda: any(not file.suffix for file in self.archive_of("a1").glob("snapshot-*")))
        wait_until("it has replaced the other's log", lambda: not any(file.exists() for file in of_till))
        self.await_catalogs("a1", 1)
        self.lose_site()
        self.empty("a2")
        self.empty("a3")
        self.open_new_site("a1", "a2", "a3")
        self.cluster.run("restore", "till", "--from-archive", "--force")
        self.cluster.run("calls", "till", "--release")
        self.assertEqual(self.pay(), 2)
        self.cluster.run("restore", "other", "--from-archive", "--force")


class Ledgers(LargeLedgerTest, RefillTest):
    def test_a_large_ledger_is_fetched_with_its_blocks_and_again_if_those_are_lost(self):
        cluster = self.start(hosts=3, archivers=3)
        self.open_ledger(*LARGE)
        cluster.run("restore", "books", "--from-archive", "--replace")  # So the archive has a snapshot.
        self.await_archived()
        cluster.run("stop", "books", "--yes")
        self.empty("a1")
        self.restart("a1")
        self.end("a1")
        [pages] = self.archive_of("a1").glob("pages-*")
        pages.unlink()
        self.restart("a1")
        self.empty("a2")
        self.empty("a3")
        self.launch("a2", "a3")
        cluster.run("restore", "books", "--from-archive", "--force")
        cluster.run("calls", "books", "--release")
        self.check_ledger(PAYMENTS)
