"""Open bugs of stops and restores."""

import shutil

from harness import fresh_key, request, wait_until
from ledgers import PAYMENTS
from open_bugs import demand, open_bug
from test_replaced_ledgers import ReplacementTest


class Restores(ReplacementTest):
    @open_bug
    def test_the_only_archiver_may_lose_its_disk_though_hosts_have_no_room_for_two_ledgers(self):
        self.begin_replacement(archivers=1, disk_mib=20000)
        self.end("a1")
        shutil.rmtree(self.archive_of("a1"))
        self.launch("a1")
        wait_until("the restore has failed", lambda: "its restore has failed" in self.log_of("c1").read_text())
        demand(self.cluster.guest("books")["id"] == self.original, "the ledger's pages are lost")

    @open_bug
    def test_a_host_may_die_amid_a_replacement_though_the_spare_has_no_room_for_two_ledgers(self):
        self.begin_replacement(archivers=1, hosts=4, small_host="h4")
        self.end("h1")
        self.cluster.admin("a1", "PUT", "/v1/fault", {})
        try:
            wait_until("the restore is finished or undone", lambda: self.command.poll() is not None, patience=20)
        except AssertionError as error:
            demand(False, f"{error}: {self.cluster.guest('books')['reason']}")
        self.check_ledger(PAYMENTS)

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

    @open_bug
    def test_a_stopped_guest_that_one_archiver_never_saw_outlasts_anothers_disk(self):
        cluster = self.start(hosts=3, archivers=3)
        self.end("a3")
        cluster.deploy("till")
        self.assertEqual(self.pay(), 1)
        cluster.run("stop", "till", "--yes")
        self.end("a2")
        shutil.rmtree(self.archive_of("a2"))
        self.launch("a2", "a3")
        wait_until("both have fetched it", lambda: all(
            "fetched the stopped guest" in self.log_of(each).read_text() for each in ("a2", "a3")))
        restored = self.restore()
        demand(restored.returncode == 0, restored.stderr)
