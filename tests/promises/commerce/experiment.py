"""One run: shops under load, in a cluster with three zones, three archivers and both engines."""

import itertools
import platform
from dataclasses import asdict
from functools import partial
from http.client import HTTPException
from random import Random
from urllib.request import urlopen

from cluster import HOSTS, Cluster, wait_for
from experiment import attack, recording, under_load
from faults import RECOVERY_SECONDS, Faults
from record import Guest

from . import episodes
from .partners import Partners

AUDITED = ("taken", "results", "status", "fired", "early", "booked")
LARGE_LEDGER = ("--data-mib=2048", "--key-history=60000000")
# Each guest's share of the orders, and its options. Only the others call `books`.
SHOPS = {
    "shop": (0.4, ("--archive=all",)),
    "warehouse": (0.3, ("--archive=all", "--replicas=4", *LARGE_LEDGER)),
    "kiosk": (0.3, ()),
    "books": (0, LARGE_LEDGER),
}


class MixedCluster(Cluster):
    """At every other restart, the hosts that start compile their guests."""

    def __init__(self, build, folder):
        super().__init__(build, folder)
        self._compiles = itertools.cycle((platform.machine() == "x86_64", False))

    def restart(self, *options):
        return super().restart(f"--machine-code={str(next(self._compiles)).lower()}", *options)


def _read_orders(url):
    orders, after = {}, 0
    try:
        while True:
            with urlopen(url + "/audit", str(after).encode(), timeout=30) as page:
                lines = page.read().decode().splitlines()
            if not lines:
                return orders
            for line in lines:
                after, *counts = map(int, line.split())
                orders[after] = dict(zip(AUDITED, counts))
    except (OSError, HTTPException):
        return {}


def _audit(faults, partners, name):
    """Reads the store once its timers have fired and its webhooks have come, or should have."""
    orders = {}

    def is_done():
        orders.clear()
        orders.update(_read_orders(faults.guests[name]["url"]))
        return orders and all(
            order["fired"] and (card, "fired") in partners.accepted
            and (not order["results"] or (card, "paid") in partners.accepted)
            for card, order in orders.items() if order["taken"])

    wait_for(is_done, RECOVERY_SECONDS, every=1)
    faults.writer.write("audit", {"guest": name, "orders": list(orders.items())})


def _search_disks(cluster, writer):
    prefix = episodes.secret_value("").encode()
    for file in cluster.folder.rglob("*"):
        if file.is_file() and prefix in file.read_bytes():
            writer.write("secret_found", str(file))


def run(build, folder, seed, names, rate, cluster_options):
    cluster = MixedCluster(build, folder / "cluster")
    with recording(folder) as writer:
        partners = Partners(writer)
        env = {name: origin + "/" for name, origin in partners.origins.items()}
        guests = [Guest(name, "shop", rate * share, env) for name, (share, _) in SHOPS.items()]
        faults = Faults(cluster, guests, writer, Random(seed), None)
        with cluster.running("--zones=3", "--archivers=3", *cluster_options):
            faults.kill(*HOSTS[::2])
            cluster.restart().wait()
            for guest in guests:
                cluster.deploy(
                    guest, *SHOPS[guest.name][1], "--allow-call=http://books.tercet",
                    *(f"--allow-call={origin}" for origin in partners.origins.values()),
                    "--idempotent-origin", partners.origins["KEYED_BANK"],
                    f"--secret=signing={episodes.secret_file(cluster, 0)}")
                writer.write("guest", asdict(guest))
            with under_load(cluster, guests, writer, seed):
                episodes.await_redundancy(faults)
                attack(faults, [(name, partial(episodes.play, name)) for name in names])
            for name in faults.guests:
                _audit(faults, partners, name)
        _search_disks(cluster, writer)
