"""Open bugs of archivers' disks that are old, or have rotted."""

import shutil

from harness import wait_until
from ledgers import LARGE, PAYMENTS, LargeLedgerTest
from open_bugs import demand, open_bug
from sites import SiteTest, flip_a_bit


class OldFolders(SiteTest):
    @open_bug
    def test_an_earlier_copy_of_its_own_folder_is_no_witness_after_etcd_is_lost(self):
        cluster = self.start(hosts=3, archivers=3)
        cluster.deploy("till", "payments", "--archive=all")
        self.end("a2")
        self.pay()  # So both of the others have the guest.
        self.end("a1", "a3")
        shutil.copytree(self.archive_of("a1"), cluster.folder / "old")
        self.launch("a1", "a2")
        self.assertEqual(self.pay(), 2)
        self.lose_site()
        shutil.rmtree(self.archive_of("a1"))
        (cluster.folder / "old").rename(self.archive_of("a1"))
        self.open_new_site("a1", "a3")
        demand(self.restore().returncode != 0 or self.pay() == 3, "the continuation lacks a confirmed payment")


class LoneArchivers(LargeLedgerTest, SiteTest):
    def stop_rot_and_restore(self, pattern, parts, *flags):
        cluster = self.start(hosts=3, archivers=1)
        self.open_ledger(*flags)
        cluster.run("restore", "books", "--from-archive", "--replace")  # So the archive has a snapshot.
        cluster.run("stop", "books", "--yes")
        wait_until("its module has parity", lambda: any(self.archive_of("a1").glob("parity-blob-*")))
        self.end("a1")
        for file in self.archive_of("a1").glob(pattern):
            for part in range(1, parts):
                flip_a_bit(file, file.stat().st_size * part // parts)
        self.launch("a1")
        restored = self.restore(name="books")
        demand(restored.returncode == 0, restored.stderr)
        self.check_ledger(PAYMENTS)

    @open_bug
    def test_a_stopped_guest_outlasts_rot_in_two_places_of_its_module(self):
        self.stop_rot_and_restore("blob-*", 3)

    @open_bug
    def test_a_stopped_guest_outlasts_rot_in_its_large_ledger(self):
        self.stop_rot_and_restore("pages-*", 8, *LARGE)
