"""Open bugs of stops and restores."""

import shutil

from harness import fresh_key, request, wait_until
from open_bugs import demand, open_bug
from test_restore_choices import ChoiceTest


class Restores(ChoiceTest):
    @open_bug
    def test_the_only_archiver_may_lose_its_disk_while_a_successor_starts(self):
        cluster = self.start(hosts=3, archivers=1)
        cluster.deploy("till")
        self.assertEqual(self.pay(), 1)
        self.await_archived()
        original = cluster.guest("till")["id"]
        self.cut_from_etcd("a1")  # It then gives the state to no host.
        restore = self.begin("restore", "till", "--from-archive", "--replace")
        wait_until("the successor is listed", lambda: cluster.guest("till")["id"] != original)
        cluster.kill("a1")
        shutil.rmtree(cluster.folder / "archive/a1")
        cluster.up()
        said = restore.communicate()[0]
        demand(cluster.guest("till")["state"] == "serving", said)

    @open_bug
    def test_a_fork_whose_overdue_step_makes_no_call_is_not_released_amid_its_job(self):
        paid = self.fork_a_payroll("--env=DAWDLES=1")
        demand(paid == ["1", "2"], f"the bank paid {paid}")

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
    def test_a_stop_while_no_archiver_reaches_etcd_outlasts_the_site(self):
        cluster = self.start(hosts=3, archivers=1)
        cluster.deploy("till")
        self.await_archived()
        self.cut_from_etcd("a1")
        cluster.run("stop", "till", "--yes")
        self.lose_site()
        cluster.run("restore", "--site")
        demand(not self.names(), "the stopped guest serves again")
