"""For tests that cannot wait a minute for each copy to S3."""

import os
import pathlib
import signal
import subprocess

from harness import ClusterTest, wait_until


class QuickArchiver(ClusterTest):
    def take_over_archiver(self):
        self.log = self.cluster.folder / "logs/a1.log"
        self.command = pathlib.Path(f"/proc/{self.cluster.pid('a1')}/cmdline").read_bytes().split(b"\0")[:-1]
        self.program = os.readlink(f"/proc/{self.cluster.pid('a1')}/exe")
        self.cluster.kill("a1", how=signal.SIGTERM)
        self.archiver = None
        self.addCleanup(self.end_archiver)
        self.restart_archiver()

    def end_archiver(self):
        if self.archiver:
            self.archiver.terminate()
            self.archiver.wait()

    def restart_archiver(self, *flags):
        """It closes its files every second, which `tercet up` has no option for."""
        self.end_archiver()
        with self.log.open("ab") as log:
            self.archiver = subprocess.Popen([*self.command, "--close-every=1s", *flags], executable=self.program,
                                             stdout=log, stderr=log)

        def is_ready():
            try:
                return self.cluster.admin("a1", "GET", "/health").status == 200
            except OSError:
                return False
        wait_until("it is back", lambda: is_ready() and self.cluster.status()["archivers"][0]["state"] == "up")
