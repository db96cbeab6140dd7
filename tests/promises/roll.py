"""A cluster of the last release goes over to this one under load, as docs/rolling-upgrades.md says."""

from dataclasses import asdict, replace
from functools import partial
from random import Random

import bystanders
import episodes
import lifetime
import sharing
from checks import answers, calls, deliveries, diary, door, operator, schedule, tenants, windows
from cluster import HOSTS, Cluster
from experiment import attack, lasting_guests, recording, under_load
from faults import Faults

# A leader of the last release still measures its deadline.
CHECKS = [check for rules in (answers, calls, deliveries, diary, door, operator, schedule, tenants, windows)
          for check in rules.CHECKS if check is not schedule.no_deadline_changes] + [operator.replicas_agree]
# What the rolled disks must then survive.
AFTERWARDS = ["blackout:intact", "every_seat_in_turn", "etcd_lost:alone", "upgrade:gateway",
              "blackout:wiped"]


def _restart(faults, *nodes):
    with faults.short_pause():
        faults.terminate(*nodes)
        faults.heal()


def _roll(old, new, faults):
    """Two machines go over and back first. In the end one disk is as the last release left it."""
    def formats():
        status = lifetime.await_recovery(faults, cluster.status)
        return {status["format"], *(guest["format"] for guest in status["guests"])}

    cluster = faults.cluster
    before, forgetful = formats(), faults.seat()
    machines = [[host for host in HOSTS if faults.nodes[host]["machine"] == machine]
                for machine in sorted({faults.nodes[host]["machine"] for host in HOSTS})]
    faults.random.shuffle(machines)
    faults.keep_disk(forgetful)
    for cluster.release in (new, old):
        for hosts in machines[:2]:
            _restart(faults, *hosts)
            lifetime.upgrade("quiet", faults)
    cluster.release = new
    for controller in cluster.controllers:
        _restart(faults, controller)
    rest = machines + [[node] for node in cluster.gateways + cluster.archivers]
    faults.grow(gateways=len(cluster.gateways) + 1)
    for nodes in faults.random.sample(rest, len(rest)):
        _restart(faults, *nodes)
        lifetime.upgrade("quiet", faults)
    with faults.short_pause():
        lifetime.await_recovery(faults, lambda: not formats() & before)
    faults.kill(*cluster.nodes)
    faults.spoil_disk(forgetful, "old")
    faults.heal()


def _roll_with_a_backup(old, new, faults):
    """The last release's command makes it, and this one's restores it after the roll."""
    with sharing.lodgers(faults, 1, "--listen", module="diary"):
        lifetime.restore("quiet", faults, meanwhile=partial(_roll, old, new, faults))


def run(old, build, folder, seed, names, rate, cluster_options):
    cluster = Cluster(build, folder / "cluster")
    cluster.release = old
    with recording(folder) as writer, bystanders.issuer(writer) as origin, \
            cluster.running(*cluster_options, "--archivers", len(cluster.archivers)):
        guests = [replace(guest, may_repeat_calls=False) for guest in lasting_guests(rate, origin)]
        for guest in guests:
            cluster.deploy(guest, "--allow-call", origin)
            writer.write("guest", asdict(guest))
        faults = Faults(cluster, guests, writer, Random(seed), origin)
        roll = partial(_roll_with_a_backup, old, build)
        with under_load(cluster, guests, writer, seed):
            attack(faults, [("roll", roll), *((name, episodes.ALL[name]) for name in names)])
