"""Hosts confine themselves, with no help from systemd. The unit tests show what that forbids."""

import ctypes
import pathlib
import re
import shutil
import tempfile

from harness import TERCET, ClusterTest, wait_until

CREATE_RULESET, ASK_VERSION = 444, 1


class Confinement(ClusterTest):
    def test_every_thread_of_a_working_host_is_confined(self):
        self.start(hosts=3, gateways=1)
        self.cluster.deploy("shop")
        self.assertEqual(self.cluster.insist("shop", "GET", "/total").status, 200)

        threads = list(pathlib.Path(f"/proc/{self.cluster.pid('h1')}/task").iterdir())
        self.assertGreater(len(threads), 1)
        for thread in threads:
            self.assertIn("Seccomp:\t2", (thread / "status").read_text())
        metrics = self.cluster.metrics("h1")
        has_landlock = ctypes.CDLL(None).syscall(CREATE_RULESET, None, 0, ASK_VERSION) > 0
        self.assertEqual(metrics["tercet_host_seccomp"], 1)
        self.assertEqual(metrics["tercet_host_landlock"], has_landlock)

    def test_a_host_still_compiles_after_an_update_of_the_dynamic_loader(self):
        # The new name of the loader must fit where the old one was.
        folder = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory(dir="/tmp")))
        program = TERCET.read_bytes()
        loader = re.search(rb"/lib[^\0]*/ld-linux[^\0]*", program)[0]
        shutil.copy(loader.decode(), folder / "ld.so")
        (folder / "tercet").write_bytes(program.replace(loader, bytes(folder / "ld.so").ljust(len(loader), b"\0"), 1))
        (folder / "tercet").chmod(0o755)
        cluster = self.start(hosts=3, gateways=1, machine_code=True)
        cluster.kill("h1")
        cluster.up(nodes_build=folder)
        self.assertEqual(pathlib.Path(f"/proc/{cluster.pid('h1')}/exe").resolve(), folder / "tercet")

        shutil.copy(loader.decode(), folder / "new")
        (folder / "new").rename(folder / "ld.so")
        cluster.deploy("shop", "payments", "--machine-code")
        outcomes = ("tercet_host_modules_compiled_total", "tercet_host_compiler_failures_total")
        wait_until("it has tried", lambda: any(map(cluster.metrics("h1").get, outcomes)))
        self.assertEqual([cluster.metrics("h1")[each] for each in outcomes], [1, 0])
