"""A cluster whose nodes are started one by one, with options that `tercet up` does not have."""

import os
import pathlib
import shutil
import subprocess

from harness import BUILD, is_running, wait_until
from tills import TillTest


def flip_a_bit(file, place=None):
    content = bytearray(file.read_bytes())
    content[len(content) // 2 if place is None else place] ^= 1
    with file.open("r+b") as opened:
        opened.write(content)


class SiteTest(TillTest):
    def start(self, **flags):
        cluster = super().start(**flags)
        self.commands = {node: pathlib.Path(f"/proc/{cluster.pid(node)}/cmdline").read_text().split("\0")[:-1]
                         for node in cluster.ids("")}
        self.programs = {node: os.readlink(f"/proc/{cluster.pid(node)}/exe") for node in self.commands}
        self.launched = {}
        pid_by_up = cluster.pid
        cluster.pid = lambda node: self.launched[node].pid if node in self.launched else pid_by_up(node)
        self.addCleanup(lambda: self.end(*self.launched))
        return cluster

    def end(self, *nodes):
        self.cluster.kill(*(node for node in nodes if is_running(self.cluster.pid(node))))
        for node in set(nodes) & set(self.launched):
            self.launched[node].wait()

    def launch(self, *nodes, flags=(), preload=None):
        """Starts them anew, and waits until they are up. Each of `flags` is like --set=one."""
        self.end(*nodes)
        environment = os.environ | ({"LD_PRELOAD": str(BUILD / f"tests/cluster/lib{preload}.so")} if preload else {})
        for node in nodes:
            command = list(self.commands[node])
            for name in (flag.partition("=")[0] for flag in flags):
                if name in command:
                    del command[command.index(name):command.index(name) + 2]
                command = [word for word in command if not word.startswith(name + "=")]
            with self.log_of(node).open("ab") as log:
                self.launched[node] = subprocess.Popen([*command, *flags], executable=self.programs[node],
                                                       stdout=log, stderr=log, env=environment)
            self.cluster.ended.discard(node)
        wait_until(f"{nodes} are up", lambda: all(self.is_up(node) for node in nodes if node[0] in "agh"))

    def is_up(self, node):
        try:
            if self.cluster.admin(node, "GET", "/health").status != 200:
                return False
            status = self.cluster.status()
        except (OSError, AssertionError):
            return False
        return any(each["id"] == node and each["state"] == "up"
                   for role in ("hosts", "gateways", "archivers") for each in status[role])

    def log_of(self, node):
        return self.cluster.folder / "logs" / f"{node}.log"

    def archive_of(self, archiver):
        return self.cluster.folder / "archive" / archiver

    def lose_site(self):
        self.end(*self.commands)
        for part in ("hosts", "etcd"):
            shutil.rmtree(self.cluster.folder / part)

    def open_new_site(self, *archivers):
        self.launch(*(node for node in self.commands if node[0] != "a"), *archivers)

    def rebuild_site(self):
        """Starts every node for a rebuild, and returns what that says."""
        hosts = self.cluster.ids("h")
        self.launch(*(node for node in self.commands if node not in hosts))
        rebuild = self.begin("rebuild", f"--hosts={len(hosts)}", "--wait=1s")
        wait_until("hosts may join", lambda: self.etcd().items("/tercet/state/rebuilding"))
        self.launch(*hosts)
        return rebuild.communicate()[0]

    def await_catalogs(self, archiver, count):
        """Until it has written so many more."""
        seen = set()
        wait_until("it has written its catalog",
                   lambda: seen.add((self.archive_of(archiver) / "catalog").read_bytes()) or len(seen) > count)

    def restore(self, *flags, name="till"):
        return self.cluster.run("restore", name, "--from-archive", *flags, check=False)

    def await_counting(self):
        wait_until("each archiver that is up has heard its peers", lambda: all(
            each["counts"] for each in self.cluster.status()["archivers"] if each["state"] == "up"))

    def assertRestores(self, payments, *flags):
        done = self.restore(*flags)
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertEqual(self.pay(), payments + 1)
