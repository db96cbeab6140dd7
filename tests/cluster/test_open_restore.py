"""Open bugs of stops and restores."""

import shutil

from harness import fresh_key, request, wait_until
from ledgers import LARGE, LargeLedgerTest
from open_bugs import demand, open_bug
from test_restore_sources import SourceTest


class Restores(SourceTest, LargeLedgerTest):
    @open_bug
    def test_the_only_archiver_may_lose_its_disk_while_a_large_ledger_is_fetched(self):
        cluster = self.start(hosts=3, archivers=1)
        self.open_ledger(*LARGE)
        self.await_archived()
        restore = self.lose_the_archiver_once_replaced("books")
        wait_until("the restore has ended, or keeps failing", lambda: restore.poll() is not None or
                   (cluster.folder / "logs/c1.log").read_text().count("its restore has failed") > 1)
        demand(restore.poll() == 0, "the ledger's pages are lost")

    @open_bug
    def test_a_copy_of_a_file_is_not_continued_on_another_cluster(self):
        file, key = self.start(hosts=3).folder / "backup", fresh_key()
        self.open_shop("shop")
        self.cluster.run("stop", "shop", "--yes", "--backup", file)
        self.cluster.run("restore", "shop", shutil.copy(file, file.with_name("copy")), "--continue")
        self.assertEqual(self.charge(1, key).status, 200)
        if self.start(hosts=3).run("restore", "shop", file, "--continue", check=False).returncode == 0:
            request("POST", self.cluster.guest("shop")["url"] + "/charge", {"card": 1, "amount": 5}, key)
        demand(self.bank.arrivals == [1], f"the card was charged {len(self.bank.arrivals)} times")
