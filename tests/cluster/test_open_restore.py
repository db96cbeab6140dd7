"""Open bugs of stops and restores."""

import shutil

from harness import fresh_key, request, wait_until, wasm
from notifier_cases import Merchant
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
    def test_a_released_fork_does_not_repeat_the_work_of_a_later_timer(self):
        cluster, merchant = self.start(hosts=3, archivers=1), self.enterContext(Merchant())
        cluster.run("deploy", "shop", wasm("payroll"), f"--env=BANK={merchant.origin}/", "--allow-call", merchant.origin)
        cluster.insist("shop", "POST", "/")
        cluster.run("backup", "shop", cluster.folder / "backup")
        merchant.await_post("2")
        cluster.run("stop", "shop", "--yes")
        cluster.run("restore", "shop", cluster.folder / "backup")

        def review():
            cluster.run("calls", "shop", "--answer=all", "--status=200", check=False)
            cluster.run("calls", "shop", "--release", check=False)
            return "all are paid" in cluster.run("logs", "shop").stdout
        wait_until("the fork's job has ended", review)
        paid = [body for body, _, _ in merchant.posts]
        demand(paid == ["1", "2"], f"the bank paid {paid}")

    @open_bug
    def test_a_file_is_not_continued_on_two_clusters(self):
        file, key = self.start(hosts=3).folder / "backup", fresh_key()
        self.open_shop("shop")
        self.cluster.run("stop", "shop", "--yes", "--backup", file)
        self.cluster.run("restore", "shop", file, "--continue")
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
