"""Episodes in which credentials are replaced, or a host is revoked, under the whole load."""

import shutil

from cluster import ETCD, wait_for
from faults import RECOVERY_SECONDS


def rotation(what, faults):
    """Copies of a controller's key and of the operator's token are tried before and after."""
    cluster = faults.cluster
    stolen = cluster.folder.parent / f"stolen-before-{what}"
    shutil.copytree(cluster.credentials("c1"), stolen, dirs_exist_ok=True)
    shutil.copy(cluster.folder / "cluster.json", stolen)

    def doors():
        if what == "token":
            return [cluster.tercet("status", access=stolen / "cluster.json").returncode == 0]
        return [bool(status) for status in cluster.etcd_statuses(stolen).values()]

    def pids():
        return {node: cluster.pid(node) for node in cluster.nodes if node not in ETCD}

    before, opened = pids(), doors()
    with faults.short_pause(), faults.claim("rotates") as window:
        window["finished"] = faults.operate("rotate", what, "--dir", cluster.folder)
        faults.linger(2)
        window["restarted"] = [node for node, pid in pids().items() if pid != before[node]]
    if what != "certificates":  # The former ones stay valid.
        with faults.claim("shuts_out", []) as window:
            window.update(opened=opened, opens=doors())


def revoked_host(faults):
    """It holds a seat. Afterwards every node dies, and all are started again."""
    cluster, host = faults.cluster, faults.seat()

    def is_replaced():
        status = cluster.status()
        return status and all(replica["host"] != host
                              for guest in status["guests"] for replica in guest["replicas"])

    with faults.short_pause():
        wait_for(lambda: faults.operate("revoke", host), RECOVERY_SECONDS)
        cluster.revoked.add(host)
        wait_for(is_replaced, RECOVERY_SECONDS)
        faults.heal()
    with faults.claim("stays_out", []) as window:
        window["host"] = host
        faults.linger(1)
        faults.kill(*cluster.nodes)
        faults.heal()
