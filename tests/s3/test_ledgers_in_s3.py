"""A large ledger's cold pages in the archive's copy in S3."""

import datetime
import shutil
import signal

from harness import wait_until
from ledgers import LARGE, PAYMENTS, LargeLedgerTest
from quick_archiver import QuickArchiver
from seaweed import start_store
from shops import ShopTest


class LedgersInS3(QuickArchiver, LargeLedgerTest, ShopTest):
    def setUp(self):
        self.store = start_store(self)
        cluster = self.start(hosts=7, archivers=1, s3_url=self.store.bucket)
        self.archive = cluster.folder / "archive/a1"
        self.take_over_archiver()

    def page_objects(self):
        return {name: size for name, size in self.store.objects().items() if name.startswith("a1/pages-")}

    def await_copy(self):
        """Of four new catalogs in S3, the last was written after this began."""
        seen = set()
        wait_until("S3 has the catalog", lambda: seen.add(self.store.curl("/a1/catalog").stdout) or len(seen) > 4)

    def archive_a_snapshot(self):
        self.cluster.run("restore", "books", "--from-archive", "--replace", "--force")
        self.ask("/fill/0")  # It is answered once the archive has the continuation's snapshot.

    def lose_everything(self):
        self.end_archiver()
        self.destroy_site()
        shutil.rmtree(self.archive)
        self.cluster.up()

    def test_a_ledger_is_sent_by_what_changed_and_outlasts_its_site_and_its_archiver(self):
        cluster = self.cluster
        cluster.deploy("books", "annalist", "--env=SIZE=3000", "--archive=all", "--key-history=100000000", *LARGE)
        for _ in range(8):
            payments = self.ask(f"/fill/{PAYMENTS}")
        self.archive_a_snapshot()
        self.await_copy()
        whole = sum(self.page_objects().values())
        self.assertGreater(whole, 64 << 20)  # More than one region.

        for restarts in (False, True):
            if restarts:
                self.restart_archiver()
                self.await_copy()
            before = self.page_objects()
            payments = self.ask("/fill/100")
            self.archive_a_snapshot()
            self.await_copy()
            added = {name: size for name, size in self.page_objects().items() if name not in before}
            self.assertTrue(100 * 3000 < sum(added.values()) < whole / 20, added)
            for name in added:
                self.assertNotIn(b"pay/", self.store.curl("/" + name).stdout)

        largest = max(self.page_objects().items(), key=lambda item: item[1])[0]
        self.store.curl("/" + largest, "--request", "DELETE")  # It is sent again.
        payments = self.ask("/fill/100")
        self.await_copy()
        self.lose_everything()
        cluster.run("restore", "--site", "--force")
        self.cluster.run("calls", "books", "--release")
        self.check_ledger(payments)

    def test_each_snapshot_within_the_retention_comes_back(self):
        self.open_ledger(*LARGE, "--archive=all", "--retention-hours=1")
        moments = {}
        for _ in range(4):  # Enough for a region to be written afresh.
            self.archive_a_snapshot()
            payments = self.ask("/fill/1000")
            self.await_copy()
            moments[payments] = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        self.lose_everything()
        self.cluster.run("restore", "--site", "--force")
        self.cluster.run("calls", "books", "--release")
        self.check_ledger(moments.popitem()[0])
        for payments, moment in moments.items():
            self.cluster.run("restore", "books", "--until", moment, "--replace", "--force")
            self.check_ledger(payments)

    def test_blocks_that_no_snapshot_needs_are_deleted(self):
        self.restart_archiver("--keep-stopped=3s")
        self.open_ledger(*LARGE)
        self.archive_a_snapshot()
        self.await_copy()
        first = set(self.page_objects())
        self.assertTrue(first)
        for _ in range(12):
            self.ask("/fill/1000")  # Under random keys, so most blocks change.
            self.archive_a_snapshot()
            self.await_copy()
            if first.isdisjoint(self.page_objects()):
                break
        self.assertTrue(first.isdisjoint(self.page_objects()))
        self.cluster.run("stop", "books", "--yes")
        wait_until("S3 has none of its blocks", lambda: not self.page_objects())

    def test_a_missing_or_damaged_object_is_refused_by_name_and_costs_nothing_else(self):
        cluster = self.cluster
        self.open_ledger(*LARGE)
        cluster.deploy("other")
        self.archive_a_snapshot()
        self.await_copy()
        self.end_archiver()
        name = max(self.page_objects().items(), key=lambda item: item[1])[0]
        sound = self.store.curl("/" + name).stdout
        for reason in ("is missing", "is damaged"):
            if reason == "is missing":
                self.store.curl("/" + name, "--request", "DELETE")
            else:
                self.store.put(name, sound[:9000] + bytes([sound[9000] ^ 1]) + sound[9001:])
            self.lose_everything()
            self.assertRefused(cluster.run("restore", "books", "--from-archive", "--force", check=False),
                               name.removeprefix("a1/"), reason)
            cluster.run("restore", "other", "--from-archive", "--force")
            wait_until("the new archiver has made its own copy",
                       lambda: self.store.curl("/a1/catalog").stdout == (self.archive / "catalog").read_bytes())
        self.store.put(name, sound)
        self.lose_everything()
        cluster.run("restore", "books", "--from-archive", "--force")
        cluster.run("calls", "books", "--release")
        self.check_ledger(PAYMENTS)

    def test_a_ledger_that_rots_before_it_is_sent_keeps_its_last_copy_and_holds_up_no_other(self):
        cluster = self.cluster
        self.open_ledger(*LARGE, "--archive=all")
        self.archive_a_snapshot()
        self.await_copy()
        self.store.process.send_signal(signal.SIGSTOP)
        self.ask("/fill/500")
        self.archive_a_snapshot()
        cluster.run("stop", "books", "--yes")
        [pages] = self.archive.glob("pages-*")
        wait_until("the last snapshot is dropped", lambda: len(list(self.archive.glob("snapshot-*"))) == 1)
        self.end_archiver()
        pages.write_bytes(bytes(pages.stat().st_size))
        self.store.process.send_signal(signal.SIGCONT)
        self.restart_archiver()

        self.open_ledger("--archive=all", name="other")
        wait_until("it says so", lambda: "a block of books is damaged" in self.log.read_text())
        self.await_copy()
        self.lose_everything()
        for name in ("books", "other"):
            cluster.run("restore", name, "--from-archive", "--force")
            cluster.run("calls", name, "--release")
            self.check_ledger(PAYMENTS, name)
