"""Hosts confine themselves, with no help from systemd. The unit tests show what that forbids."""

import ctypes
import pathlib

from harness import ClusterTest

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
