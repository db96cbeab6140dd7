"""Guests whose files or keys are cold pages on their hosts' disks."""

import os
import re
import resource
from unittest import mock

from harness import BUILD, fresh_key, wait_until, wasm
from ledgers import LARGE, PAYMENTS, LargeLedgerTest


class Faults(LargeLedgerTest):
    def test_new_replicas_get_every_payment_though_all_first_hosts_are_lost(self):
        cluster = self.start(hosts=7)
        self.open_ledger(*LARGE)
        self.back_up()
        for number, host in enumerate(cluster.seats("books")[:3]):
            cluster.kill(host)
            self.assertEqual(self.ask("/fill/100"), PAYMENTS + 100 * (number + 1))
            wait_until("its seat is taken", lambda lost=host: lost not in cluster.seats("books"))
        self.check_ledger(PAYMENTS + 300)

    def test_every_payment_outlasts_the_death_of_all_processes(self):
        cluster = self.start(hosts=3)
        self.open_ledger(*LARGE)
        self.back_up()
        self.ask("/fill/500")
        cluster.kill(*cluster.ids(""))
        cluster.up()
        self.check_ledger(PAYMENTS + 500)

    def test_rot_that_a_restarted_replica_meets_is_mended(self):
        cluster = self.start(hosts=3)
        self.open_ledger(*LARGE)
        self.back_up()
        pages = self.pages_on("h1")
        cluster.kill("h1")
        with pages.open("r+b") as file:
            for offset in range(100, pages.stat().st_size, 7 * 4096):
                os.pwrite(file.fileno(), b"rot", offset)
        cluster.up()
        self.check_ledger(PAYMENTS)
        wait_until("it has noticed", lambda: cluster.metrics("h1")["tercet_host_damage_found_total"])
        cluster.await_whole()
        self.check_ledger(PAYMENTS)

    def test_full_disks_stop_their_hosts_with_that_reason_and_lose_nothing(self):
        cluster = self.start(hosts=3)
        self.open_ledger(*LARGE)
        self.back_up()
        # The log's segments fit, and the pages do not.
        for host in ("h1", "h2", "h3"):
            resource.prlimit(cluster.pid(host), resource.RLIMIT_FSIZE, (12 << 20, 12 << 20))
        saved = cluster.insist("books", "POST", "/fill/15000", headers=fresh_key() | {"Prefer": "respond-async"})
        self.assertEqual(saved.status, 202)
        cluster.ended.update(("h1", "h2", "h3"))
        wait_until("two have said why they stop", lambda: sum(
            bool(re.search("tercet host: the disk failed: .*pages-", log.read_text()))
            for log in cluster.folder.glob("logs/h*.log")) >= 2)
        cluster.down()
        cluster.up()
        self.check_ledger(PAYMENTS + 15000)

    def test_a_guest_cannot_time_its_hosts_disks(self):
        cluster = self.start(hosts=3)
        self.open_ledger(*LARGE)
        self.ask("/time/10")
        from_memory = self.ask("/time/10")
        self.back_up()
        cluster.kill("h1", "h2", "h3")
        with mock.patch.dict(os.environ, LD_PRELOAD=str(BUILD / "tests/cluster/libslow_reads.so")):
            cluster.up()
        self.assertAlmostEqual(self.ask("/time/10"), from_memory, delta=2)  # For rounding.


class Changes(LargeLedgerTest):
    def test_a_full_store_grows_onto_the_disk_and_is_upgraded_backed_up_and_restored(self):
        cluster = self.start(hosts=3)
        self.open_ledger("--data-mib", "8")
        full = cluster.insist("books", "POST", f"/fill/{PAYMENTS}")
        self.assertEqual(full.status, 507)
        cluster.run("upgrade", "books", *LARGE)
        payments = self.ask(f"/fill/{PAYMENTS}")
        self.assertEqual(payments, int(full.body) + PAYMENTS)
        self.assertEqual(cluster.insist("books", "POST", f"/spoil/{payments}").status, 500)
        cluster.run("upgrade", "books", wasm("annalist"), "--env=RELEASE=2", "--discard-memory")
        self.assertRefused(cluster.run("upgrade", "books", "--data-mib", "2048", check=False), "cannot be lowered")
        self.check_ledger(payments)

        file, pages = self.back_up(), self.pages_on("h1")
        cluster.run("stop", "books", "--yes")
        wait_until("its pages are deleted", lambda: not pages.exists())
        self.assertRefused(cluster.run("restore", "books", file, "--data-mib", "512", check=False), "kept on disk")
        cluster.run("restore", "books", file)
        self.check_ledger(payments)

    def test_the_archive_continues_a_large_ledger_again_and_again(self):
        cluster = self.start(hosts=3, archivers=1)
        self.open_ledger(*LARGE, "--key-history", "100000000")
        for number in range(3):
            wait_until("it is archived", lambda: not cluster.guest("books")["archive"]["behind"])
            self.ask("/fill/100")
            cluster.run("restore", "books", "--from-archive", "--replace", "--force")
            self.check_ledger(PAYMENTS + 100 * (number + 1))
            cluster.kill("a1")
            cluster.up()

    def test_an_archiver_that_has_lost_its_pages_counts_only_once_it_has_them_again(self):
        cluster = self.start(hosts=3, archivers=1)
        self.open_ledger(*LARGE)
        cluster.run("restore", "books", "--from-archive", "--replace", "--force")  # Its first snapshot has pages.
        self.ask("/fill/100")
        cluster.kill("a1")
        [pages] = (cluster.folder / "archive/a1").rglob("pages-*")
        pages.unlink()
        cluster.up()
        self.ask("/fill/100")
        wait_until("it is stopped", lambda: cluster.run("stop", "books", "--yes", check=False).returncode == 0)
        cluster.run("restore", "books", "--from-archive")
        self.check_ledger(PAYMENTS + 200)

    def test_a_quota_beyond_the_limit_is_refused(self):
        cluster = self.start(hosts=3)
        for flag, most in (("--data-mib", 65536), ("--key-history", 500_000_000)):
            self.assertRefused(cluster.run("deploy", "books", wasm("annalist"), flag, most + 1, check=False), str(most))
