"""The limits of docs/store.md that take gigabytes."""

from test_large_ledgers import LARGE, LargeLedgerTest

PER_GIB = 262_000  # Of payments that take a page each.


class LedgerLimits(LargeLedgerTest):
    def setUp(self):
        self.start(hosts=3, archivers=0).deploy("books", "annalist", "--env=SIZE=1400", "--restart-on-crash", *LARGE)

    def fill_to(self, gib):
        while (payments := self.ask("/fill/5000")) < gib * PER_GIB:
            pass
        return payments

    def test_a_crash_that_has_rewritten_too_much_to_undo_restarts_the_guest_with_its_commits(self):
        payments = self.fill_to(1.4)
        self.assertEqual(self.cluster.insist("books", "POST", f"/spoil/{payments}").status, 502)
        self.assertEqual(self.cluster.insist("books", "POST", "/payment/7").status, 500)
        self.assertEqual(self.ask("/fill/1"), payments + 1)
        self.assertEqual(self.cluster.guest("books")["divergences"], 0)

    def test_a_backup_holds_up_to_4_gib(self):
        payments = self.fill_to(3.8)
        file = self.back_up()
        self.cluster.run("stop", "books", "--yes")
        self.cluster.run("restore", "books", file)
        self.assertEqual(self.ask("/audit/0"), 2000)
        self.assertEqual(self.ask(f"/audit/{payments - 1000}"), payments)
        self.fill_to(4.1)
        file.unlink()
        self.assertRefused(self.cluster.run("backup", "books", file, check=False), "--from-archive")
