"""What the fleet's benchmarks watch: the placement rule in etcd, and the nodes' processes."""

import functools
import http.client
import json
import pathlib
import re
import ssl
from typing import Any

from harness import Cluster
from rule import RuleWatcher


def ask_etcd(cluster: Cluster, path: str, body: dict[str, Any], member: int = -1) -> http.client.HTTPResponse:
    """No benchmark kills the last member."""
    keys = cluster.folder / "credentials" / "nodes" / "e1"
    tls = ssl.create_default_context(cafile=keys / "ca.crt")
    tls.load_cert_chain(keys / "node.crt", keys / "node.key")
    places = json.loads((cluster.folder / "layout.json").read_text())["places"]
    port = [place["port"] for place in places if place["role"] == "etcd"][member]
    connection = http.client.HTTPSConnection("127.0.0.1", port, context=tls)
    connection.request("POST", path, json.dumps(body))
    return connection.getresponse()


def let_first_member_lead(cluster: Cluster) -> None:
    states = [json.load(ask_etcd(cluster, "/v3/maintenance/status", {}, member)) for member in range(3)]
    ids = [state["header"]["member_id"] for state in states]
    ask_etcd(cluster, "/v3/maintenance/transfer-leadership", {"targetID": ids[0]}, ids.index(states[0]["leader"]))


def stolen_seconds() -> float:
    """What the hypervisor has kept from all cores."""
    return int(pathlib.Path("/proc/stat").read_text().split()[8]) / 100


def watch_rule(cluster: Cluster) -> RuleWatcher:
    machines = {host["id"]: host["machine"] for host in cluster.status()["hosts"]}
    return RuleWatcher(machines, functools.partial(ask_etcd, cluster))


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
