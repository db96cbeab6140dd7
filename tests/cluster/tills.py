"""A guest named "till" that counts its payments, for the tests of stops and restores."""

import json
import subprocess

from harness import TERCET, is_running, tercet, wait_until
from links import Etcd
from shops import ShopTest

PAYMENT = {"from": 0, "to": 1, "amount": 1}


class TillTest(ShopTest):
    def pay(self):
        """Returns how many payments the till has taken."""
        return self.cluster.insist("till", "POST", "/transfer", PAYMENT).json["seq"]

    def as_ann(self, *words):
        """Runs a command as the tenant ann, whether or not it succeeds."""
        file = self.cluster.folder / "ann.json"
        if not file.exists():
            self.cluster.run("token", "ann", "--out", file)
        return tercet(*words, "--cluster", file, check=False)

    def begin(self, *words):
        """Starts a command, and returns its process."""
        process = self.enterContext(subprocess.Popen([TERCET, *words, "--cluster", self.cluster.file], text=True,
                                                     stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
        self.addCleanup(process.kill)
        return process

    def etcd(self):
        places = json.loads((self.cluster.folder / "layout.json").read_text())["places"]
        port = next(place["port"] for place in places if place["role"] == "etcd")
        return Etcd(port, self.cluster.folder / "credentials/nodes/c1")

    def await_down(self, *nodes):
        def listed_as_up():
            status = self.cluster.status()
            return {node["id"] for role in ("hosts", "gateways", "archivers") for node in status[role]
                    if node["state"] == "up"}
        wait_until(f"{nodes} are down", lambda: not listed_as_up() & set(nodes))

    def forget(self, *nodes):
        self.cluster.kill(*(node for node in nodes if is_running(self.cluster.pid(node))))
        self.await_down(*nodes)
        for node in nodes:
            self.cluster.run("forget", node, "--force")

    def quarantine(self):
        self.cluster.kill("c1")
        self.assertTrue(self.etcd().write("/tercet/state/routes/guests/till", "damaged"))
        self.cluster.up()
        self.assertEqual(self.cluster.guest("till")["state"], "quarantined")
        # A new leader issues no token, and stops no guest, until it has heard from the archivers.
        wait_until("the leader has the register", lambda: self.cluster.run(
            "token", "anyone", "--out", self.cluster.folder / "anyone.json", check=False).returncode == 0)
