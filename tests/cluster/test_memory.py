"""Placement counts what a replica can really take."""

import re
import subprocess

from harness import TERCET, ClusterTest, tercet, wait_until, wasm


class HostWithABudget(ClusterTest):
    def setUp(self):
        """The only host that takes replicas has 100 MiB."""
        self.start(hosts=3, gateways=1)
        for host in self.cluster.ids("h"):
            self.cluster.run("drain", host)
        with open(f"/proc/{self.cluster.pid('h1')}/cmdline", encoding="utf-8") as file:
            words = file.read().split("\0")[1:-1]
        self.cluster.kill("h1")
        host = subprocess.Popen([TERCET, *words, "--memory-mib=100"], stderr=subprocess.DEVNULL)
        self.addCleanup(host.wait)
        self.addCleanup(host.kill)
        self.cluster.run("drain", "h1", "--undo")
        wait_until("it is up", lambda: any(
            node["pid"] == host.pid and node["state"] == "up"
            for node in self.cluster.status()["hosts"]))

    def test_a_guest_counts_with_its_key_table_as_plan_says(self):
        small = ("--timing=none", "--memory-mib=2", "--data-mib=1")
        refused = self.cluster.run("deploy", "shop", wasm("probe"), *small, check=False)
        self.assertRefused(refused, "--key-limit")
        counted = int(re.search(r"(\d+) MiB", refused.stderr)[1])
        self.assertGreater(counted, 300)
        plan = tercet("plan", "--hosts=3", "--guests=1", "--memory-mib=2", "--data-mib=1",
                      "--program-mib=0")
        self.assertIn(f"{counted} MiB counted", plan.stdout)
        refused = self.cluster.run("deploy", "shop", wasm("probe"), *small, "--key-limit=1000", check=False)
        self.assertRefused(refused, "--key-history")
        self.cluster.deploy("shop", "probe", *small, "--key-limit=1000", "--key-history=1000")
