"""What the fleet's benchmarks watch: the placement rule in etcd, and the nodes' processes."""

import base64
import collections
import http.client
import itertools
import json
import pathlib
import re
import ssl
import threading
from typing import Any

from harness import Cluster

GUESTS = b"/tercet/state/routes/guests/"


def ask_etcd(cluster: Cluster, path: str, body: dict[str, Any]) -> http.client.HTTPResponse:
    """Asks the last member, which no benchmark kills."""
    keys = cluster.folder / "credentials" / "nodes" / "e1"
    tls = ssl.create_default_context(cafile=keys / "ca.crt")
    tls.load_cert_chain(keys / "node.crt", keys / "node.key")
    places = json.loads((cluster.folder / "layout.json").read_text())["places"]
    port = next(place["port"] for place in reversed(places) if place["role"] == "etcd")
    connection = http.client.HTTPSConnection("127.0.0.1", port, context=tls)
    connection.request("POST", path, json.dumps(body))
    return connection.getresponse()


class RuleWatcher(threading.Thread):
    """Follows the guests' records in etcd from before the first, and checks each revision."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(daemon=True)
        self.machines = {host["id"]: host["machine"] for host in cluster.status()["hosts"]}
        self.hosts_of: dict[str, list[str]] = {}
        self.replicas_begun: collections.Counter[str] = collections.Counter()
        self.guests_on: dict[str, set[str]] = collections.defaultdict(set)
        self.revisions = 0
        self.violations: list[str] = []
        key, end = (base64.b64encode(word).decode() for word in (GUESTS, GUESTS[:-1] + b"0"))
        self.stream = ask_etcd(cluster, "/v3/watch",
                               {"create_request": {"key": key, "range_end": end}})
        self.start()

    def run(self) -> None:
        try:
            for line in self.stream:
                events = json.loads(line).get("result", {}).get("events", [])
                for _, revision in itertools.groupby(events, lambda e: e["kv"]["mod_revision"]):
                    for name in [self.apply(event["kv"]) for event in revision]:
                        self.check(name)
                    self.revisions += 1
        except (OSError, http.client.HTTPException):
            pass  # The cluster has stopped. Before that, main() checks that this is alive.

    def apply(self, item: dict[str, str]) -> str:
        name = base64.b64decode(item["key"]).removeprefix(GUESTS).decode()
        before = self.hosts_of.pop(name, [])
        for host in before:
            self.guests_on[host].discard(name)
        if "value" in item:
            assignment = json.loads(base64.b64decode(item["value"]))["assignment"]
            learners = [assignment["learner"]["member"]] if assignment["learner"] else []
            self.hosts_of[name] = [member["host"] for member in assignment["seats"] + learners
                                   if member["address"]]  # A vacated seat has none.
            for host in self.hosts_of[name]:
                self.guests_on[host].add(name)
            if before:
                self.replicas_begun[name] += len(set(self.hosts_of[name]) - set(before))
        return name

    def check(self, name: str) -> None:
        hosts = self.hosts_of.get(name, [])
        shared = collections.Counter(other for host in hosts for other in self.guests_on[host])
        self.violations += [f"{name} and {other} share {count} hosts"
                            for other, count in shared.items() if other != name and count > 1]
        machines = {self.machines[host] for host in hosts[:3]}
        if hosts and len(machines) < 3 <= len(set(self.machines.values())):
            self.violations.append(f"{name} has two seats on one machine")


def measure_processes(cluster: Cluster) -> dict[str, tuple[float, float]]:
    """For each live node: seconds of CPU, resident MiB."""
    found = {}
    for node in cluster.ids(""):
        try:
            process = pathlib.Path(f"/proc/{cluster.pid(node)}")
            nanoseconds = sum(int(thread.read_text().split()[0])
                              for thread in process.glob("task/*/schedstat"))
            resident = re.search(r"VmRSS:\s+(\d+)", (process / "status").read_text())
        except OSError:
            continue
        if resident:
            found[node] = (nanoseconds / 1e9, int(resident[1]) / 1024)
    return found
