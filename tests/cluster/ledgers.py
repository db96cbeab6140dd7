"""A ledger whose every payment can be checked, for the tests of cold pages."""

from harness import ClusterTest

LARGE = ("--data-mib", "8192")
PAYMENTS = 3000


class LargeLedgerTest(ClusterTest):
    def open_ledger(self, *flags, name="books"):
        self.cluster.deploy(name, "annalist", "--env=SIZE=1200", "--env=IDS=random", *flags)
        self.assertEqual(self.ask(f"/fill/{PAYMENTS}", name), PAYMENTS)

    def ask(self, path, name="books"):
        reply = self.cluster.insist(name, "POST", path)
        self.assertEqual(reply.status, 200, reply.body)
        return int(reply.body)

    def check_ledger(self, payments, name="books"):
        checked = 0
        while (reached := self.ask(f"/audit/{checked}", name)) > checked:
            checked = reached
        self.assertEqual(checked, payments)

    def pages_on(self, host):
        return self.cluster.data_dir(host) / f"pages-{self.cluster.guest('books')['id']:016x}"

    def back_up(self):
        """It has the seats store a snapshot, too."""
        file = self.cluster.folder / "books.backup"
        file.unlink(missing_ok=True)
        self.cluster.run("backup", "books", file)
        return file
