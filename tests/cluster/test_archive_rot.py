"""No command gives up a guest's copies on its hosts while the archive's has rotted unnoticed."""

import os

from harness import wait_until
from ledgers import LARGE, PAYMENTS, LargeLedgerTest
from sites import SiteTest, flip_a_bit


class RotInTheOnlyArchive(LargeLedgerTest):
    def open_archived_ledger(self, *flags):
        cluster = self.start(hosts=7, archivers=1)
        self.open_ledger("--archive=all", *flags)
        cluster.run("restore", "books", "--from-archive", "--replace", "--force")  # So the archive has a snapshot.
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
                for part in (2, 4):  # Parity would mend one.
                    os.pwrite(file.fileno(), b"rot", path.stat().st_size // part)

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
        self.cluster.run("restore", "books", "--from-archive", "--replace", "--force")
        self.check_ledger(PAYMENTS + 100)

    def test_a_paused_guest_whose_copy_cannot_be_mended_is_not_stopped(self):
        self.open_archived_ledger()
        cluster = self.cluster
        cluster.kill(*cluster.seats("books"))
        self.rot("snapshot-*")
        self.assertRefused(cluster.run("stop", "books", "--yes", check=False), "damaged", "snapshot-", "--force")
        cluster.up()
        self.check_ledger(PAYMENTS + 100)


class BrokenFetches(LargeLedgerTest, SiteTest):
    def test_an_archiver_fetches_rotten_pages_again_if_their_host_restarts(self):
        cluster = self.start(hosts=3, archivers=1)
        self.open_ledger(*LARGE)
        cluster.run("restore", "books", "--from-archive", "--replace", "--force")  # So the archive has a snapshot.
        self.await_archived()
        self.end("a1")
        [pages] = self.archive_of("a1").glob("pages-*")
        sound = pages.read_bytes()
        places = [len(sound) * part // 8 + 100 for part in range(1, 8)]
        for place in places:
            flip_a_bit(pages, place)
        # Pages then take several round trips after their snapshot. With a longer delay no snapshot would come in time.
        for host in cluster.ids("h"):
            cluster.run("inject", host, "--delay=100ms", "--peer=a1")
        older = set(self.archive_of("a1").glob("snapshot-*"))
        self.launch("a1")
        wait_until("it has a new snapshot, and asks for its pages",
                   lambda: any(not file.suffix for file in set(self.archive_of("a1").glob("snapshot-*")) - older))
        self.launch(*cluster.ids("h"))
        # Some of the places hold no page.
        wait_until("it has put pages back", lambda: any(pages.read_bytes()[place] == sound[place] for place in places))
        self.await_archived()
        self.lose_site()
        self.open_new_site("a1")
        cluster.run("restore", "books", "--from-archive", "--accept-loss")
        self.check_ledger(PAYMENTS)
