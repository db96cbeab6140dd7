"""The file of a planned move has one successor, whatever becomes of etcd."""

import shutil
import signal

from harness import wait_until
from sites import SiteTest


class UsedFiles(SiteTest):
    def stop_shop(self, archivers):
        self.file = self.start(hosts=3, gateways=1, archivers=archivers).folder / "final"
        self.cluster.deploy("shop")
        self.cluster.run("stop", "shop", "--yes", "--backup", self.file)

    def continue_a_copy(self):
        self.cluster.run("restore", "shop", shutil.copy(self.file, self.file.with_name("copy")), "--continue")

    def assertUsedUp(self):
        self.assertRefused(self.cluster.run("restore", "twin", self.file, "--continue", check=False), "restored already")

    def test_a_note_of_a_restore_with_no_answer_counts_under_a_new_etcd(self):
        self.stop_shop(archivers=0)
        self.cluster.send(signal.SIGSTOP, "h1", "h2")
        restore = self.begin("restore", "shop", self.file, "--continue")
        wait_until("it has begun", self.file.with_suffix(".used").exists)
        restore.kill()
        self.lose_site()
        self.open_new_site()
        self.assertUsedUp()

    def test_the_controller_remembers_it(self):
        self.stop_shop(archivers=0)
        self.continue_a_copy()
        wait_until("it is on its disk", lambda: any(
            b'"successor":"shop"' in file.read_bytes() for file in self.cluster.folder.glob("controllers/**/lasting")))
        self.end("e1", "c1")
        shutil.rmtree(self.cluster.folder / "etcd")
        self.cluster.run("rebuild", "--dir", self.cluster.folder)
        self.assertUsedUp()

    def test_the_archiver_tells_a_new_site(self):
        self.stop_shop(archivers=1)
        self.continue_a_copy()
        self.await_archived()
        self.lose_site()
        self.open_new_site("a1")
        wait_until("etcd has the record", lambda: self.etcd().items("/tercet/state/recent-backups/"))
        self.assertUsedUp()
