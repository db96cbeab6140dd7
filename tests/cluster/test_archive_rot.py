"""No command gives up a guest's copies on its hosts while the archive's has rotted unnoticed."""

import contextlib
import os
import pathlib
import re
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from ledgers import LARGE, PAYMENTS, LargeLedgerTest
from sites import SiteTest, flip_a_bit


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


class BrokenFetches(LargeLedgerTest, SiteTest):
    def links_to_hosts(self):
        """The archiver's: each one's host, by its socket."""
        ports = {int(re.search(r"--listen.[\d.]+:(\d+)", " ".join(self.commands[host]))[1]): host
                 for host in self.cluster.ids("h")}
        own = set()
        for descriptor in pathlib.Path(f"/proc/{self.cluster.pid('a1')}/fd").iterdir():
            with contextlib.suppress(OSError):
                own.add(os.readlink(descriptor))
        rows = map(str.split, pathlib.Path("/proc/net/tcp").read_text().splitlines()[1:])
        return {row[9]: host for row in rows
                if f"socket:[{row[9]}]" in own and (host := ports.get(int(row[2][-4:], 16)))}

    def test_an_archiver_fetches_rotten_pages_again_if_their_host_restarts(self):
        cluster = self.start(hosts=3, archivers=1)
        self.open_ledger(*LARGE)
        cluster.run("restore", "books", "--from-archive", "--replace")  # So the archive has a snapshot.
        self.await_archived()
        self.end("a1")
        [pages] = self.archive_of("a1").glob("pages-*")
        for part in range(1, 8):
            flip_a_bit(pages, pages.stat().st_size * part // 8 + 100)
        for host in cluster.ids("h"):
            cluster.run("inject", host, "--delay=100ms", "--peer=a1")
        self.launch("a1")
        links = {}
        wait_until("it has the snapshot, and asks for pages",
                   lambda: links.update(self.links_to_hosts()) or len(links) >= 2)
        # It turns to another host at once, and may be done before this one is up.
        with ThreadPoolExecutor() as pool:
            restart = pool.submit(self.launch, [*links.values()][-1])
            wait_until("it asks for both again", lambda: links.update(self.links_to_hosts()) or len(links) >= 4)
            restart.result()
        wait_until("it has them", lambda: not self.links_to_hosts())
        self.await_archived()
        self.lose_site()
        self.open_new_site("a1")
        cluster.run("restore", "books", "--from-archive")
        self.check_ledger(PAYMENTS)
