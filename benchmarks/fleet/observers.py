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
