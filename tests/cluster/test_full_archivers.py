"""An archiver that is nearly full goes on for the tenants that take little of it."""

import os
import time

from harness import request, tercet, wait_until, wasm
from ledgers import LARGE, LargeLedgerTest
from sites import SiteTest


class FullDisks(SiteTest, LargeLedgerTest):
    def setUp(self):
        self.start(hosts=7, gateways=1, archivers=1)
        self.launch("a1", flags=["--close-every=1s"], preload="small_disk")

    def free(self):
        try:
            return (60 << 20) - sum(file.stat().st_size for file in self.archive_of("a1").iterdir())
        except FileNotFoundError:
            return self.free()

    def leave_free(self, mib):
        (self.archive_of("a1") / "ballast").write_bytes(bytes(self.free() - (mib << 20)))

    def has_refused(self):
        self.assertGreater(self.free(), 0)
        return "no room for more of ann's guests" in self.log_of("a1").read_text()

    def test_a_planned_move_ends_if_only_the_reserve_is_free(self):
        cluster, file = self.cluster, self.cluster.folder / "move"
        cluster.deploy("till")
        self.assertEqual(self.pay(), 1)
        self.await_archived()
        self.leave_free(1)
        self.launch("a1", preload="small_disk")
        cluster.run("stop", "till", "--yes", "--backup", file)
        cluster.run("restore", "till", file, "--continue")
        self.assertEqual(self.pay(), 2)

    def test_a_retention_that_cannot_fit_is_refused(self):
        def deploy(*flags):
            return self.cluster.run("deploy", "till", wasm("payments"), "--retention-hours=1", *flags, check=False)
        self.cluster.deploy("other")
        wait_until("the leader has the archiver's figures", lambda: self.cluster.status()["archivers"][0]["guests"])
        self.assertRefused(deploy(), "--rate-limit of 10000", "2197 MiB", "--retention-hours")
        self.assertEqual(deploy("--rate-limit=100").returncode, 0)

    def test_a_tenants_log_leaves_room_for_others(self):
        self.cluster.deploy("till", "payments", "--tenant=bob", "--archive=all")
        url = self.cluster.deploy("sink", "payments", "--tenant=ann", "--retention-hours=1", "--rate-limit=200")
        self.leave_free(30)
        wait_until("ann is refused", lambda: request("POST", url + "/", os.urandom(256 << 10)) and self.has_refused())
        self.assertEqual(self.pay(), 1)
        (self.archive_of("a1") / "ballast").unlink()
        self.cluster.run("stop", "sink", "--yes")  # That waits for the archive.

    def test_so_do_its_restores_that_are_refused(self):
        cluster, file = self.cluster, self.cluster.folder / "receipts"
        cluster.deploy("till", "payments", "--tenant=bob", "--archive=all")
        cluster.deploy("books", "payments", "--tenant=ann")
        file.write_bytes(os.urandom(4 << 20))
        cluster.run("cp", file, "books:/data/receipts")
        cluster.run("stop", "books", "--yes")
        cluster.admin("c1", "PUT", "/v1/tenants/ann/quota", {"max_guest_memory_mib": 1})
        cluster.run("token", "ann", "--out", ann := cluster.folder / "ann.json")

        def is_refused_for_room():
            (self.archive_of("a1") / "ballast").unlink(missing_ok=True)
            self.leave_free(6)  # Again each time, since the archiver may have dropped an old log.
            time.sleep(1)  # It measures its disk no more often.
            restore = tercet("restore", "books", "--from-archive", "--cluster", ann, check=False)
            self.assertNotEqual(restore.returncode, 0)
            return "no room for another state" in restore.stderr
        wait_until("the state is not written", is_refused_for_room)
        self.assertEqual(self.pay(), 1)

    def test_so_does_its_ledger(self):
        self.cluster.deploy("till", "payments", "--tenant=bob", "--archive=all")
        self.open_ledger(*LARGE, "--tenant=ann")
        file = self.back_up()
        self.leave_free(3)
        self.launch("a1", preload="small_disk")
        self.cluster.run("restore", "copy", file, "--tenant=ann")
        wait_until("ann is refused", self.has_refused)
        self.assertEqual(self.pay(), 1)
