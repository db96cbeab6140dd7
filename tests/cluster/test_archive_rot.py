"""No command gives up a guest's copies on its hosts while the archive's has rotted unnoticed."""

import os

from harness import wait_until
from ledgers import LARGE, PAYMENTS, LargeLedgerTest


class RotInTheOnlyArchive(LargeLedgerTest):
    def open_archived_ledger(self, *flags):
        cluster = self.start(hosts=7, archivers=1)
        self.open_ledger("--archive=all", *flags)
        cluster.run("restore", "books", "--from-archive", "--replace")  # So the archive has a snapshot.
        self.ask("/fill/100")
        # Another guest's restore has the journal closed.
        cluster.deploy("other", "payments", "--archive=all")
        cluster.insist("other", "GET", "/total")
        cluster.run("restore", "other", "--from-archive", "--replace")

    def rot(self, pattern):
        files = list((self.cluster.folder / "archive/a1").glob(pattern))
        self.assertTrue(files)
        for path in files:
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), b"rot", path.stat().st_size // 2)

    def insist_on(self, *command):
        def is_done():
            done = self.cluster.run(*command, check=False)
            if done.returncode != 0:
                self.assertRegex(done.stderr, "try again")
            return done.returncode == 0
        wait_until("the command is carried out", is_done)

    def check_stop_after_rot(self, pattern, *flags):
        self.open_archived_ledger(*flags)
        self.rot(pattern)
        self.insist_on("stop", "books", "--yes")
        self.cluster.run("restore", "books", "--from-archive")
        self.check_ledger(PAYMENTS + 100)

    def test_a_stop_first_mends_a_block(self):
        self.check_stop_after_rot("pages-*", *LARGE)

    def test_a_stop_first_mends_a_snapshot(self):
        self.check_stop_after_rot("snapshot-*")

    def test_a_stop_first_mends_a_log(self):
        self.check_stop_after_rot("entries-*")

    def test_a_stop_first_mends_a_module(self):
        self.check_stop_after_rot("blob-*")

    def test_a_replacement_mends_a_block_before_it_halts_the_original(self):
        self.open_archived_ledger(*LARGE)
        self.rot("pages-*")
        self.insist_on("restore", "books", "--from-archive", "--replace")
        self.check_ledger(PAYMENTS + 100)

    def test_a_paused_guest_whose_copy_cannot_be_mended_is_not_stopped(self):
        self.open_archived_ledger()
        cluster = self.cluster
        cluster.kill(*cluster.seats("books"))
        self.rot("snapshot-*")
        self.assertRefused(cluster.run("stop", "books", "--yes", check=False), "damaged", "snapshot-", "--force")
        cluster.up()
        self.check_ledger(PAYMENTS + 100)
