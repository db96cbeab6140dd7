"""The archive's copy in a real S3 store, on loopback."""

import os
import shutil
import signal

from harness import fresh_key, tercet, uuid7, wait_until
from quick_archiver import QuickArchiver
from seaweed import SECRET_KEY, start_store
from shops import ShopTest

CARD = 4111111111111111


class CopyInS3(QuickArchiver, ShopTest):
    def setUp(self):
        super().setUp()
        self.store = start_store(self)
        self.start(hosts=7, archivers=1, s3_url=self.store.bucket + "/site/")
        self.archive = self.cluster.folder / "archive" / "a1"
        self.take_over_archiver()

    def await_copy(self):
        def is_current():
            files = {path.name for path in self.archive.iterdir() if not path.name.startswith(("log-", "lock"))}
            copied = {name.removeprefix("site/a1/").partition(".")[0] for name in self.store.objects()}
            return (copied <= files and
                    self.store.curl("/site/a1/catalog").stdout == (self.archive / "catalog").read_bytes())

        # Of four new catalogs, the last was written after this began. The usual archiver then writes none for a minute.
        seen = set()
        wait_until("S3 follows", lambda: seen.add(self.store.curl("/site/a1/catalog").stdout) or len(seen) > 4)
        self.end_archiver()
        self.cluster.up()
        wait_until("S3 has the catalog", is_current)

    def test_a_site_that_is_lost_with_its_archivers_comes_back_as_forks(self):
        cluster, key = self.cluster, fresh_key()
        self.open_shop("shop", "--env=SECRET=sk-live-1234567", "--archive=all")
        first = self.charge(CARD, key)
        cluster.deploy("large", "hoarder", "--memory-mib=40")
        cluster.insist("large", "POST", "/memory/36")
        large = cluster.insist("large", "POST", "/sum").body
        cluster.run("backup", "large", cluster.folder / "backup")
        cluster.run("stop", "large", "--yes")
        cluster.run("restore", "large", cluster.folder / "backup")  # So the archive has it as a snapshot.
        self.await_archived()
        self.store.put("site/a1/entries-unneeded.0", b"x")
        self.await_copy()
        self.assertTrue(any(name.endswith(".2") for name in self.store.objects()))
        for name in self.store.objects():
            self.assertNotRegex(self.store.curl("/" + name).stdout, b"%d|sk-live-1234567" % CARD, name)

        self.destroy_site()
        shutil.rmtree(self.archive)
        os.environ["AWS_SECRET_ACCESS_KEY"] = "wrong"
        self.assertRefused(tercet("up", "--dir", cluster.folder, "--detach", check=False), "SignatureDoesNotMatch")
        os.environ["AWS_SECRET_ACCESS_KEY"] = SECRET_KEY
        cluster.up()
        self.assertRefused(cluster.run("restore", "--site", check=False), "--force")
        cluster.run("restore", "--site", "--force")

        cluster.run("calls", "large", "--release")
        self.assertEqual(cluster.insist("large", "POST", "/sum").body, large)
        self.assertEqual(self.charge(1, uuid7()).status, 423)
        cluster.run("calls", "shop", "--release")
        self.assertEqual((self.charge(CARD, key).body, self.bank.arrivals), (first.body, [CARD]))

    def test_no_call_waits_for_a_store_that_hangs_and_no_old_disk_overwrites_the_copy(self):
        cluster = self.cluster
        self.store.process.send_signal(signal.SIGSTOP)
        self.end_archiver()
        shutil.copytree(self.archive, cluster.folder / "old-disk")
        self.restart_archiver()
        self.open_shop("shop")
        self.assertEqual(self.charge(1).status, 200)
        wait_until("the lag shows", lambda: cluster.metrics("a1")["tercet_archiver_s3_lag_seconds"] > 2)
        self.store.process.send_signal(signal.SIGCONT)
        self.await_copy()

        cluster.kill("a1")
        catalog = self.store.curl("/site/a1/catalog").stdout
        shutil.rmtree(self.archive)
        shutil.copytree(cluster.folder / "old-disk", self.archive)
        cluster.up()
        wait_until("it says so", lambda: "S3 has a later archive" in (cluster.folder / "logs/a1.log").read_text())
        self.assertEqual(self.store.curl("/site/a1/catalog").stdout, catalog)
