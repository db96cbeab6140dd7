"""The ways in which the cluster is attacked, all within the faults of docs/guarantees.md.

An episode starts from a whole cluster, and is healed afterwards. No guest ever has two spoiled
seats at a time.
"""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from time import monotonic
from urllib.request import urlopen

import aimed
import clocks
import control
import credentials
import door
import lifetime
import payments
import pressure
import sharing
import tenants
from checks.schedule import WAITS_MS
from cluster import ETCD, HOSTS, wait_for
from faults import RECOVERY_SECONDS, is_whole, seats
from record import Guest

DISKS = ("old", "wiped", "damaged")
SLOWDOWNS = {
    "cpu": ["--cpu", 95],
    "network": ["--delay", "30ms", "--jitter", "20ms"],
    "disk": ["--disk-delay", "60ms"],
    "pause": ["--pause", "1500ms"],
}


def _strike(faults, node, how):
    if how in ("kill", "terminate", "pause"):
        getattr(faults, how)(node)
    else:
        faults.inject(node, *how.split())


def one_host(how, faults):
    with faults.short_pause():
        _strike(faults, faults.seat(), how)
        faults.linger(3, 4)
        faults.heal()


def one_gateway(how, faults):
    with faults.short_pause():
        _strike(faults, faults.victim()["gateway"], how)
        faults.linger(3, 4)
        faults.heal()


def one_machine(how, faults):
    hosts = wait_for(faults.cluster.status, 30)["hosts"]
    machine = faults.random.choice(hosts)["machine"]
    with faults.short_pause():
        getattr(faults, how)(*(host["id"] for host in hosts if host["machine"] == machine))
        faults.linger(3, 4)
        faults.heal()


def every_seat_in_turn(faults):
    """Each is destroyed the moment that the one before it has been replaced."""
    guest = faults.victim()

    def is_replaced(host):
        guests = (faults.cluster.status() or {}).get("guests")
        return guests and all(len(seats(each)) == 3 and host not in seats(each) for each in guests)

    for host in seats(guest):
        faults.kill(host)
        faults.spoil_disk(host, "wiped")
        if not wait_for(partial(is_replaced, host), 5):
            return  # The cluster has run out of hosts that may take a seat.


def one_slow_host(how, faults):
    """Slows a seat of the probe's, after a quiet time to compare with."""
    with faults.claim("unshifted", ["clock"]) as window, faults.short_pause():
        faults.linger(2)
        faults.look()
        window["slowed"] = monotonic()
        faults.inject(faults.seat(faults.guests["clock"]), *SLOWDOWNS[how])
        faults.linger(2)


def _slow_two_hosts_of(name, how, faults):
    with faults.claim("shifted", [name]) as window:
        faults.linger(1)
        guest = faults.freeze_seats(name)
        hosts = faults.random.sample(seats(guest), 2)
        more_grace = WAITS_MS[guest["rung"]] / 1000
        window.update(slowed=monotonic(), offered=0.025 + 0.008 + more_grace)
        if how != "pause":
            window["delay_ms"] = 200 + 2000 * more_grace
            if how == "network":
                window["stall"] = window["delay_ms"] / 1000
            faults.inject_directly(*hosts, delay_ms=window["delay_ms"])
            window["slowed"] = monotonic()  # On a busy machine, the two orders take 100 ms.
            faults.linger(2)
        else:
            window["stall"] = 0.4 + 2 * more_grace
            for _ in range(4):
                faults.pause(*hosts)
                faults.linger(window["stall"])
                faults.resume(*hosts)
                faults.linger(0.05)
        faults.resume(*faults.cluster.controllers)

    def is_counted():
        now = faults.cluster.manage(f"/v1/guests/{name}")
        return now and (now["epoch"] != guest["epoch"]  # Then the count began again.
                        or now["late_medians"] > guest["late_medians"])

    with faults.claim("counted", [name]) as window:
        window["counted"] = bool(wait_for(is_counted, 30))


def two_slow_hosts(how, faults):
    """If this moved nothing, the delivery time would not be the hosts' median at all.

    A schedule gives seats a grace of 2 s, after which they would be replaced. So the probe has none.
    """
    async def play():
        async with aimed.own_probe(faults, "moved", release="at-once") as client:
            aimed.once_whole(faults, client)
            driving = asyncio.create_task(
                asyncio.to_thread(_slow_two_hosts_of, client.guest.name, how, faults))
            asking = []
            while not driving.done():
                asking.append(asyncio.create_task(client.insist(*aimed.make(client, 1))))
                await asyncio.sleep(0.01)
            await asyncio.gather(driving, *asking)

    asyncio.run(play())


def slow_syncs(faults):
    """Two seats' syncs take long. A confirmation that comes sooner did not wait for two."""
    faults.freeze_seats()
    hosts = faults.random.sample(seats(faults.victim()), 2)
    faults.inject_directly(*hosts, disk_delay_ms=200)
    with faults.claim("waits_for_syncs", faults.seated_on(hosts, 2)) as window:
        window["sync_seconds"] = 0.2
        faults.linger(2)


def bad_disk(how, faults):
    """The host is back at once, so that it may well keep its seats."""
    host = faults.seat()
    faults.keep_disk(host)
    faults.linger(0.5, 4)
    with faults.short_pause():
        faults.kill(host)
        faults.spoil_disk(host, how)
        faults.heal()


def flipped_bit(where, faults):
    """Both guests hold almost nothing but memory that they never write, so the bit stays wrong."""
    guest = faults.guests["sleeper" if where == "idle" else "large"]
    host = faults.seat(guest)

    def is_rebuilt():
        now = faults.cluster.manage(f"/v1/guests/{guest['name']}")
        return now and (host not in seats(now) or all(
            now[count] > guest[count] for count in ("divergences", "rebuilds")))

    if faults.inject(host, "--corrupt", guest["name"]):
        with faults.claim("rebuilt", [guest["name"]]) as window, faults.short_pause():
            window["rebuilt"] = bool(wait_for(is_rebuilt, 60))


def flipped_bit_and_failures(faults):
    """The wrong replica is one of only two that are left, under a new gateway."""
    guest = faults.victim()
    wrong, other, _ = faults.random.sample(seats(guest), 3)
    faults.inject(wrong, "--corrupt", guest["name"])
    faults.linger(0, 1)
    faults.kill(other, guest["gateway"])
    faults.linger(3)
    faults.heal()
    faults.linger(10)  # Until then the seat may still be spoiled.


def _strand(faults, host):
    """Kills a host for good. The offers that it made outlive it, and must decide nothing."""
    faults.kill(host)
    with faults.claim("stops_at_once", faults.seated_on([host], 1)):
        faults.linger(0.5)


def right_after_a_kill(faults):
    """The busiest guests are the surest to get requests while the offers last."""
    for name in ("busy", "large", "clock"):
        faults.freeze_seats()
        _strand(faults, faults.seat(faults.guests[name]))
        faults.heal()


def stranded(faults):
    """With no controller nothing is replaced, so what two seats and one seat do can be seen."""
    faults.freeze_seats()
    first, second, _ = faults.random.sample(seats(faults.victim()), 3)
    _strand(faults, first)
    with faults.claim("delivers_nothing", faults.seated_on([first], 1)), \
            faults.claim("serves", faults.seated_on([first, second], 0)):
        with faults.claim_answers("serves", faults.seated_on([first], 0)), \
                faults.claim_answers("saves", faults.seated_on([first], 1)):
            faults.linger(3)
        faults.pause_fully(second)
        faults.linger(0.2)
        with faults.claim("saves_nothing", faults.seated_on([first, second], 2)):
            faults.linger(2)


def reply_under_way(faults):
    """A guest that needs two virtual seconds for a reply loses a seat meanwhile, for good."""
    cluster = faults.cluster
    guest = cluster.deploy(Guest("thinker", "probe", 0, {"WORK": 2_000_000}), "--mips", 1)
    with ThreadPoolExecutor() as pool, faults.claim("replies", ["thinker"]) as window:
        reply = pool.submit(urlopen, guest["url"] + "/", timeout=20)
        wait_for(lambda: cluster.manage("/v1/guests/thinker/decisions"), 20)
        faults.pause(*faults.cluster.controllers)
        faults.kill(faults.seat(guest))
        window["replied"] = not reply.exception()
    faults.heal()
    wait_for(lambda: faults.operate("stop", "thinker", "--yes"), 60)


def two_paused_seats(faults):
    faults.freeze_seats()
    hosts = faults.random.sample(seats(faults.victim()), 2)
    faults.pause_fully(*hosts)
    faults.linger(0.2)
    with faults.claim("saves_nothing", faults.seated_on(hosts, 2)):
        faults.linger(3)


def no_control_plane(how, faults):
    faults.freeze_seats()
    with faults.claim("serves"):
        getattr(faults, how)(*faults.cluster.controllers, *ETCD)
        with faults.claim_answers("serves"):
            faults.linger(5)
        door.ask_for_health(faults)
        faults.heal()


def amnesia(how, faults):
    """Inputs are saved on two seats. One forgets them, and the other is away for the takeover."""
    guest = faults.victim()
    behind, forgetful, absent = faults.random.sample(seats(guest), 3)
    faults.keep_disk(forgetful)
    faults.pause(*faults.cluster.controllers, behind)
    faults.linger(0.5, 1.5)
    faults.pause(absent)
    faults.kill(guest["gateway"], forgetful, *faults.random.choice(([], [behind])))
    faults.spoil_disk(forgetful, how)
    faults.resume(*faults.cluster.controllers, behind)
    faults.restart()
    faults.linger(4, 6)


def blackout(how, faults):
    host = faults.seat()
    faults.keep_disk(host)
    faults.linger(0.5, 2)
    faults.kill(*faults.cluster.nodes)
    if how != "intact":
        faults.spoil_disk(host, how)


def blackout_during_recovery(faults):
    for _ in range(3):
        faults.kill(*faults.cluster.nodes)
        faults.restart()
        faults.await_restarts()
        faults.linger(0, 1)


def two_gateways(faults):
    """The old owner comes back, and is not told that it has been replaced."""
    guest = faults.victim()
    faults.inject(guest["gateway"], "--cut-etcd", "--cut", "both", "--peer",
                  ",".join(faults.random.sample(seats(guest), faults.random.randint(1, 2))))
    faults.pause(guest["gateway"])
    faults.linger(1.5, 3)
    faults.resume(guest["gateway"])
    faults.linger(2)


def failure_during_replacement(faults):
    guest = faults.victim()
    first, second, _ = faults.random.sample(seats(guest), 3)
    faults.pause(first)
    faults.linger(0.15, 0.5)
    faults.kill(*faults.random.sample([guest["gateway"], second, *faults.cluster.controllers], 2))
    faults.linger(0, 1)
    faults.resume(first)
    faults.linger(2)


def lost_learner(how, faults):
    """A learner of 32 MiB fails while it is being built, and is needed to end a pause.

    Its guest is new and not busy, for one with four seats would need no learner.
    """
    def learner():
        now = faults.cluster.manage(f"/v1/guests/{name}") or {"replicas": []}
        return next((each["host"] for each in now["replicas"] if each["learner"]), None)

    def whole():
        guest = faults.cluster.manage(f"/v1/guests/{name}")
        return guest and is_whole(guest) and guest

    def catch_a_learner():
        faults.heal()
        faults.kill(faults.seat(lifetime.await_recovery(faults, whole)))
        return wait_for(learner, 5, every=0.002)

    with sharing.lodgers(faults, 1, rate=100, state_mib=32) as [name]:
        host = lifetime.await_recovery(faults, catch_a_learner)
        _strike(faults, host, how)
        with faults.claim("gives_up", [name]):
            wait_for(lambda: learner() != host, 10)
        faults.linger(1)
        faults.heal()


def planned_handover(faults):
    """The checkout guest always has requests in flight, which wait for the results of its calls."""
    with faults.short_pause():
        owner = faults.guests["till"]["gateway"]
        others = [each for each in faults.cluster.gateways if each != owner]
        with faults.claim("refuses_nothing", ["till"]):
            faults.operate("move", "till", faults.random.choice(others))
            faults.linger(3)
        faults.look()
        owner = faults.guests["till"]["gateway"]
        with faults.claim("refuses_nothing", ["till"]) as window:
            window["but_at"] = faults.port(owner)
            faults.terminate(owner)
            faults.linger(3)


def maintenance(faults):
    host = faults.seat()
    with faults.short_pause():
        faults.operate("drain", host, "--wait", "0s")
        for _ in range(4):
            faults.operate("move", faults.victim()["name"],
                           faults.random.choice(faults.cluster.gateways))
            faults.linger(0, 0.5)
        faults.linger(2)
    wait_for(lambda: faults.operate("drain", host, "--undo"), 60)


def storm(faults):
    """Overlapping faults of every kind of node, mostly around one guest."""
    random, guest = faults.random, faults.victim()
    near = [*seats(guest), guest["gateway"]]
    groups = (near, near, HOSTS, faults.cluster.gateways, faults.cluster.controllers, ETCD)
    spoiled, spoil_at = faults.seat(guest), random.randrange(14)
    faults.keep_disk(spoiled)
    for step in range(14):
        if step == spoil_at:
            faults.await_restarts()
            faults.kill(spoiled)
            faults.spoil_disk(spoiled, random.choice(DISKS))
        node = random.choice(random.choice(groups))
        draw = random.random()
        if draw < 0.3:
            faults.kill(node)
        elif draw < 0.5 or node in ETCD:
            faults.pause(node)
            faults.linger(0.1, 1.5)
            faults.resume(node)
        elif draw < 0.8 and faults.cluster.pid(node):
            fault = random.choice((["--cut", "in"], ["--cut", "out"], ["--cut-etcd"],
                                   ["--cut", "both", "--peer", random.choice(near)],
                                   ["--cpu", 90], ["--delay", "200ms", "--jitter", "200ms"]))
            faults.inject(node, *fault, "--for", f"{random.randint(200, 4000)}ms")
        else:
            faults.restart()
        faults.linger(0, 0.6)


def listening_guest(faults):
    """An ordinary server loses a seat, then its gateway, and then every node."""
    def whole():
        guest = faults.cluster.manage(f"/v1/guests/{names[0]}")
        return guest and is_whole(guest) and guest

    with sharing.lodgers(faults, 1, "--listen", module="diary", rate=150) as names:
        for how in ("host", "gateway", "everything"):
            faults.linger(2)
            with faults.claim("recovers", names) as window:
                guest = wait_for(whole, RECOVERY_SECONDS)
                window["recovered"] = bool(guest)
            if not guest:
                return
            with faults.claim("short_pause", names if how != "everything" else []):
                faults.kill(*lifetime.VICTIMS[how](faults.cluster, guest))
                faults.linger(2.5)
                faults.heal()


def _each(episode, *ways):
    return {f"{episode.__name__}:{how.replace('--', '').replace(' ', '-')}": partial(episode, how)
            for how in ways}


CUTS = ("--cut in", "--cut out", "--cut both", "--cut both --cut-etcd", "--cut-etcd")
AS_STARTED = {
    **_each(one_host, "kill", "pause", "--disk-fail", "--disk-full", *CUTS),
    **_each(one_gateway, "kill", "pause", "terminate", *CUTS),
    **_each(one_machine, "kill", "pause"),
    **_each(one_slow_host, *SLOWDOWNS),
    **_each(two_slow_hosts, "network", "pause", "at-once"),
    **_each(aimed.after_sealing, *aimed.VICTIMS),
    **_each(door.owner_lost, "kill", "pause"),
    **_each(lifetime.upgrade, *lifetime.VICTIMS),
    **_each(lifetime.restore, *lifetime.VICTIMS, "etcd"),
    **_each(lifetime.restart_on_crash, "host", "gateway", "everything"),
    **_each(lifetime.revive, "host", "gateway", "everything"),
    **_each(lifetime.etcd_lost, "alone", "after-a-repair", "and-a-disk"),
    **_each(payments.restore_unfinished, "given", "drawn"),
    **_each(pressure.large_guest, "kill", "pause", "with-gateway"),
    **_each(pressure.spoiled_standby, "old", "damaged", "flipped"),
    **_each(pressure.overloaded_hosts, "alone", "gateway", "host"),
    **_each(pressure.clients_give_up, "gateway", "two-seats"),
    **_each(lost_learner, "kill", "pause"),
    **_each(bad_disk, *DISKS),
    **_each(flipped_bit, "idle", "busy"),
    **_each(amnesia, *DISKS),
    **_each(blackout, "intact", *DISKS),
    **_each(no_control_plane, "kill", "pause"),
    **_each(clocks.one_wrong_calendar, "ahead", "behind"),
    **_each(control.old_etcd, "quiet", "with-repair"),
    **{episode.__name__: episode for episode in (
        flipped_bit_and_failures, stranded, reply_under_way, two_paused_seats, two_gateways,
        blackout_during_recovery, failure_during_replacement, every_seat_in_turn, maintenance,
        planned_handover, slow_syncs, right_after_a_kill, aimed.overload, storm,
        payments.flipped_log, pressure.four_seats_stranded,
        door.retries_join, door.too_many_streams, lifetime.backup_under_load,
        lifetime.etcd_lost_in_an_upgrade,
        clocks.calendar_stepped_in_a_pause,
        clocks.all_calendars_wrong, clocks.ladder, clocks.gateway_lost_on_a_high_rung,
        tenants.hostile_modules,
        tenants.slow_tenant, tenants.nearly_full, tenants.slow_learner, tenants.halted_guest)},
}
# These come last in a long run, for some add nodes, which then stay.
GROWING = {
    **_each(control.worst_machine, "kill", "pause"),
    **_each(control.frozen_member, "host", "gateway"),
    **_each(sharing.gateway_comes, "new", "kill", "pause", "terminate"),
    **_each(sharing.pinned_guests, "kill", "pause"),
    **_each(sharing.quiet_beside_flood, *sharing.FLOODS),
    "most_gateways_silent": sharing.most_gateways_silent,
}
# These come after those, and in this order, for a revoked host never returns.
LAST = {
    "listening_guest": listening_guest,
    "quota_and_name": tenants.quota_and_name,
    **_each(credentials.rotation, "certificates", "token", "authority"),
    "revoked_host": credentials.revoked_host,
}
ALL = AS_STARTED | GROWING | LAST
SHORT = ["one_slow_host:cpu", "one_host:kill", "one_gateway:pause", "flipped_bit:idle",
         "stranded", "amnesia:old", "blackout:wiped", "two_slow_hosts:at-once", "slow_syncs",
         "after_sealing:two-seats", "overload", "one_wrong_calendar:ahead", "owner_lost:kill",
         "upgrade:gateway", "restore:quiet", "flipped_log", "restore_unfinished:given",
         "restart_on_crash:gateway", "ladder", "four_seats_stranded", "clients_give_up:two-seats"]
LONG = [*AS_STARTED, "storm", "storm", "failure_during_replacement", "two_gateways"]
FINALE = [*GROWING, *["worst_machine:kill", "worst_machine:pause"] * 2]
