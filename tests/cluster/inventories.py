"""Clusters of `tercet fleet`, in which each machine is a loopback address."""

import json
import pathlib
import random
import shutil
import subprocess
import tempfile

from harness import TERCET, Cluster, pid_of, tercet, wait_until


class Fleet(Cluster):
    """Three zones. The first three machines also have etcd, a controller and an archiver."""

    def __init__(self, machines):  # pylint: disable=super-init-not-called
        self.root = pathlib.Path(tempfile.mkdtemp(prefix="tercet-test-"))
        self.folder = self.root / "fleet"
        self.file = self.folder / "cluster.json"
        self.network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
        self.runners = {}
        self.roles = {number: {"hosts": 1} for number in range(1, machines + 1)}
        for number in (1, 2, 3):
            self.roles[number] |= {"etcd": 1, "controllers": 1, "archivers": 1, "gateways": 1}

    def write(self, options=""):
        (self.root / "fleet.toml").write_text(options + "options.gateway.insecure = true\n" + "".join(
            f'[machines.m{number}]\nzone = "z{(number - 1) % 3 + 1}"\n'
            f'address = "{self.network}.{number}"\nlisten = "{self.network}.{number}"\n'
            + "".join(f"{role} = {count}\n" for role, count in roles.items())
            for number, roles in self.roles.items()))
        tercet("fleet", self.root / "fleet.toml", "--out", self.folder)

    def command(self, machine):
        return ["machine", self.folder / "machines" / machine, "--data-dir", self.root / machine]

    def start(self, *machines):
        for machine in machines:
            self.runners[machine] = subprocess.Popen([TERCET, *self.command(machine)],
                                                     stdout=subprocess.DEVNULL)

    def pids(self):
        return {file.stem: pid_of(json.loads(file.read_text())["process"])
                for file in self.root.glob("m*/run/*.json")}

    def await_nodes(self):
        """Until the leader hears from the present process of each node of the inventory."""
        def are_all_up():
            done = self.run("status", "--json", check=False)
            status = json.loads(done.stdout) if done.returncode == 0 else {}
            self.nodes = {node["id"]: node
                          for role in ("hosts", "gateways", "controllers", "archivers")
                          for node in status.get(role, []) if node["state"] != "down"}
            pids = self.pids()
            return all(node in self.nodes and self.nodes[node]["pid"] == pids.get(node)
                       for node in self.ids("[hgca]"))
        self.token = json.loads(self.file.read_text())["token"]
        wait_until("every node is up", are_all_up)

    def ids(self, initial):
        return sorted(path.name for path in self.folder.glob(f"machines/*/m*-{initial}*"))

    def close(self, keep=False):
        for runner in self.runners.values():
            runner.terminate()
        for runner in self.runners.values():
            runner.wait()
        if keep:
            print(f"\nThe cluster's logs are in {self.root}")
        else:
            shutil.rmtree(self.root)
