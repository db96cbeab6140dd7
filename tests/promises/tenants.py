"""Episodes in which a guest or its tenant is the trouble, and the others must not pay for it."""

import asyncio
import itertools
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

import aimed
import modules
from cluster import wait_for
from faults import RECOVERY_SECONDS, is_whole, seats

_numbers = itertools.count(1)


def _stop(faults, name):
    return wait_for(lambda: faults.cluster.stop(name), 60)


def _file(faults, name, module):
    path = faults.cluster.folder.parent / f"{name}.wasm"
    path.write_bytes(module)
    return path


def hostile_modules(faults):
    """Two tenants deploy what they can, and a third deploys a sound guest meanwhile."""
    cluster = faults.cluster

    def attack(tenant, arsenal):
        access, admitted = cluster.token(tenant), 0
        for must_fail, module in arsenal:
            done = cluster.tercet("deploy", tenant, _file(faults, tenant, module), access=access)
            admitted += must_fail and done.returncode == 0
            if not _stop(faults, tenant):
                break  # No controller is left, as the healing will find.
        return admitted

    sound = cluster.module("probe").read_bytes()
    access = cluster.token("ann")
    with ThreadPoolExecutor() as pool, faults.claim("refuses") as window, faults.short_pause():
        attacks = [pool.submit(attack, tenant, list(modules.hostile(faults.random, sound)))
                   for tenant in ("mal", "eve")]
        while not all(each.done() for each in attacks):
            with faults.claim("deploys", []) as deployment:
                deployment["error"] = cluster.tercet("deploy", "ann", cluster.module("probe"),
                                                     access=access).stderr
            _stop(faults, "ann")
        window["admitted"] = sum(each.result() for each in attacks)
    faults.heal()


def quota_and_name(faults):
    """A tenant with room for one guest deploys several at once, while the leader dies.

    She stops what she got, and every node dies. Her name must still be hers alone.
    """
    cluster, names = faults.cluster, [f"rationed-{number}" for number in range(6)]
    owner, rival = cluster.token("kim", "--max-guests", 1), cluster.token("lee")

    def deploy(access, name):
        return cluster.tercet("deploy", name, cluster.module("probe"), access=access)

    def deployed():
        guests = wait_for(cluster.status, RECOVERY_SECONDS)["guests"]
        return [guest["name"] for guest in guests if guest["name"] in names]

    leaders = [each["id"] for each in wait_for(cluster.status, RECOVERY_SECONDS)["controllers"]
               if each["leader"]]
    with faults.claim("rationed", []) as window:
        with ThreadPoolExecutor(len(names)) as pool:
            pool.map(partial(deploy, owner), names)
            faults.linger(0.01, 0.15)
            faults.kill(*leaders)
            faults.heal()
            list(pool.map(partial(deploy, owner), names))
        got = window["deployed"] = deployed()
    for name in got:
        _stop(faults, name)
    faults.kill(*cluster.nodes)
    faults.heal()
    for name in got:
        with faults.claim("holds_name", []) as window:
            window["rival_is_told"] = deploy(rival, name).stderr
            window["owner_is_told"] = deploy(owner, name).stderr
        _stop(faults, name)


@contextmanager
def _slow_guests(faults):
    """Each has a clock that no host can keep up with, so its tenant finds fault with any host."""
    names = [f"glutton-{next(_numbers)}" for _ in range(2)]
    for name in names:
        faults.operate("deploy", name, faults.cluster.module("spinner"), "--tenant", "mal",
                       "--mips", 10_000)
    faults.linger(3)
    yield
    for name in names:
        _stop(faults, name)


def slow_tenant(faults):
    """Beside its guests, another's paused host is still left behind with no pause."""
    with _slow_guests(faults):
        wait_for(faults.look, 60)
        with faults.short_pause(), faults.claim("no_pause", ["clock"] * faults.has_spares):
            faults.pause(faults.seat(faults.guests["clock"]))
            faults.linger(4)
        faults.heal()


def _has_spares(faults):
    faults.linger(0.3)
    return wait_for(faults.cluster.status, RECOVERY_SECONDS)["guests_without_spare"] == 0


def nearly_full(faults):
    """Three tenants fill the cluster until one more guest would take its last spare room.

    One of them has slow guests, whose learners want that room when the others' hosts die.
    """
    fillers = []
    with _slow_guests(faults):
        while len(fillers) < 30 and _has_spares(faults):
            fillers.append(f"filler-{next(_numbers)}")
            faults.operate("deploy", fillers[-1], faults.cluster.module("probe"),
                           "--tenant", faults.random.choice(("mal", "eve", "ann")))
        while fillers and not _has_spares(faults):
            _stop(faults, fillers.pop())
        for strike in (faults.kill, faults.pause):
            wait_for(faults.look, 60)
            with faults.short_pause():
                strike(faults.seat())
                faults.linger(3, 4)
                faults.heal()
    for name in fillers:
        _stop(faults, name)


def slow_learner(faults):
    """A seat dies during a request of some seconds, which its learner must work through again."""
    def is_mended(name, host, learners, given_up):
        guest = faults.cluster.manage(f"/v1/guests/{name}")
        if guest:
            given_up.update(learners - {each["host"] for each in guest["replicas"]})
            learners.clear()
            learners.update(each["host"] for each in guest["replicas"] if each["learner"])
        return guest and is_whole(guest) and host not in seats(guest)

    async def play():
        async with aimed.own_probe(faults, "laborious", "--mips", 10_000, "--tick", "50ms",
                                   "--grace", "100ms", "--env", "WORK=4000000000") as client:
            guest, _ = aimed.once_whole(faults, client)
            [request] = aimed.make(client, 1)
            await client.insist(request, respond_async=True)
            host, learners, given_up = faults.seat(guest), set(), set()
            faults.linger(0.2, 1)
            faults.kill(host)
            with faults.claim("builds", [guest["name"]]) as window:
                window["built"] = bool(wait_for(
                    partial(is_mended, guest["name"], host, learners, given_up), RECOVERY_SECONDS))
                # The guest overruns, so a late seat may be replaced as well as the dead one.
                window.update(learners=sorted(learners), given_up=sorted(given_up))
            await client.insist(request)

    asyncio.run(play())


def halted_guest(faults):
    """It stays halted under a new gateway, with a new seat, and after all its nodes restart."""
    async def offer(client):
        for request in aimed.make(client, 20, persistent=False):
            await client.send(request, respond_async=True)
            await asyncio.sleep(0.05)

    async def play():
        module = _file(faults, "mortal", modules.ends_at_its_first_request())
        async with aimed.own_guest(faults, "mortal", str(module)) as client:
            def halted():
                guest = faults.cluster.manage(f"/v1/guests/{client.guest.name}")
                return guest and guest["state"] == "halted" and guest

            while not halted():
                await client.send(*aimed.make(client, 1, persistent=False))
            with faults.claim("halted", [client.guest.name]):
                for with_gateway, seat_count in ((0, 0), (1, 0), (0, 1), (1, 3)):
                    while not (guest := halted()):
                        await offer(client)
                    faults.kill(*[guest["gateway"]] * with_gateway, *seats(guest)[:seat_count])
                    await asyncio.gather(offer(client), asyncio.to_thread(faults.heal))

    asyncio.run(play())
