"""Jobs that write much of a large ledger take no more of a host than placement counts."""

from harness import wait_until
from ledgers import LargeLedgerTest


class LargeJobs(LargeLedgerTest):
    def start_importer(self):
        """It has one copy, to spare the machine. Returns that one's host."""
        cluster = self.start(hosts=3, archivers=0)
        cluster.deploy("books", "importer", "--data-mib=1025", "--memory-mib=16", "--timing=none")
        return cluster.seats("books")[0]

    def status_of(self, path):
        return self.cluster.insist("books", "POST", path).status

    def test_a_rewritten_ledger_stays_within_one_and_a_half_times_its_quota(self):
        host = self.start_importer()
        for step in range(25):
            self.assertEqual(self.status_of(f"/write/{step % 10 * 100}/100/{step + 1}"), 200)
        self.assertLessEqual(self.pages_on(host).stat().st_size >> 20, 1025 * 3 // 2)
        self.assertEqual(self.status_of("/check/999/1/20"), 200)

    def test_undoing_an_import_takes_less_memory_than_it_wrote(self):
        host = self.start_importer()
        self.assertEqual(self.status_of("/write/0/1/7"), 200)
        # So quick that the next request shares its savepoint, and is undone by a replay.
        self.assertEqual(self.status_of("/"), 400)
        self.assertEqual(self.status_of("/crash/1/800/9"), 500)
        self.assertLess(self.cluster.peak_mib(host), 800)
        self.assertEqual(self.status_of("/check/0/1/7"), 200)

    def test_the_size_that_a_new_replica_is_given_time_for_includes_the_ledger(self):
        self.start_importer()
        self.assertEqual(self.status_of("/write/0/80/7"), 200)
        self.back_up()
        wait_until("its pages are counted", lambda: self.cluster.guest("books")["snapshot_mib"] >= 80)
