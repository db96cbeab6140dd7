"""Episodes in which a guest's data outlives its program, its guest, or etcd."""

import asyncio
import itertools
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager, nullcontext
from dataclasses import replace
from functools import partial
from time import monotonic

import aimed
from cluster import ETCD, HOSTS, wait_for
from faults import RECOVERY_SECONDS, Stuck, seats

# Which nodes die, given the cluster and a guest's status.
VICTIMS = {
    "quiet": lambda *_: [],
    "host": lambda _, guest: seats(guest)[:1],
    "gateway": lambda _, guest: [guest["gateway"]],
    "controllers": lambda cluster, _: cluster.controllers,
    "everything": lambda cluster, _: cluster.nodes,
}
UPGRADED = ("diary", "large")

_editions = itertools.count(1)


def await_recovery(faults, condition):
    with faults.claim("recovers") as window:
        value = wait_for(condition, RECOVERY_SECONDS)
        window["recovered"] = bool(value)
    if not value:
        raise Stuck(faults.episode)
    return value


def _settled(faults, name):
    def settled():
        guest = faults.cluster.manage(f"/v1/guests/{name}")
        return guest and guest["state"] == "serving" and not guest["upgrading"] and guest

    return await_recovery(faults, settled)


def _upgrade(faults, name, is_faulty=False):
    """Records what the command said, and whether the status has another revision afterwards."""
    before, edition = _settled(faults, name), next(_editions)
    module = faults.cluster.module("diary" if name == "diary" else "payments")
    with faults.claim("upgrades", [name]) as window:
        window.update(edition=edition, is_faulty=is_faulty, said="unknown", stands=None)
        done = faults.cluster.tercet("upgrade", name, module, "--env", f"EDITION={edition}",
                                     "--discard-memory", *["--env", "FAULTY=1"] * is_faulty)
        window.update(returned=monotonic(), error=done.stderr)
        if done.returncode == 0 or "was not upgraded" in done.stderr:
            window["said"] = "undone" if done.returncode else "done"
        window["stands"] = _settled(faults, name)["revision"] != before["revision"]


@contextmanager
def _upgrading(faults):
    """One upgrade follows another until `struck` is set, so that a fault may come at any step.

    The diary's programs are faulty and sound by turns.
    """
    def upgrade_on(name):
        while True:
            if name == "diary":
                _upgrade(faults, name, is_faulty=True)
            _upgrade(faults, name)
            if struck.is_set():
                return

    struck = threading.Event()
    with ThreadPoolExecutor() as pool:
        upgrades = [pool.submit(upgrade_on, name) for name in UPGRADED]
        faults.linger(0.1, 0.6)
        yield struck, upgrades
        for each in upgrades:
            each.result()


def upgrade(how, faults):
    victims = VICTIMS[how](faults.cluster, faults.guests[faults.random.choice(UPGRADED)])
    with faults.short_pause() if how != "everything" else nullcontext(), \
            _upgrading(faults) as (struck, upgrades):
        faults.kill(*victims)
        struck.set()
        if how == "gateway" or (how == "host" and faults.has_spares):  # They end without it.
            wait(upgrades)
        faults.heal()


def _strike(how, faults, guest):
    if victims := VICTIMS[how](faults.cluster, guest):
        faults.kill(*victims)
        faults.heal()


async def _strike_soon(how, faults, guest, *seconds):
    await asyncio.sleep(faults.random.uniform(*seconds))
    await asyncio.to_thread(_strike, how, faults, guest)


async def _write_on(client, is_done, share_that_falls=0):
    """Keeps some requests under way at every moment. Returns them all, answered."""
    async def write(request):
        if client.random.random() < 0.3:
            await client.insist(request, respond_async=True)
        await client.insist(request)

    requests, last = [], 20
    async with asyncio.TaskGroup() as tasks:
        while last:
            last -= is_done()
            path = "/fall" if share_that_falls and client.random.random() < share_that_falls else "/"
            requests.append(client.make(client.uuid7(), "POST", path, str(len(requests))))
            tasks.create_task(write(requests[-1]))
            await asyncio.sleep(0.004 if len(requests) < 300 else 0.05)
    return requests


def _look_for_trace(faults, name):
    with faults.claim("traced", [name]) as window:
        window["traced"] = bool(wait_for(
            lambda: "the guest trapped" in faults.cluster.tercet("logs", name).stdout, 30))


def restart_on_crash(how, faults):
    """A diary often traps just after a reply, and starts again on its files, while nodes die."""
    async def play():
        async with aimed.own_guest(faults, "restarting", "diary", "--restart-on-crash") as client:
            guest, _ = aimed.once_whole(faults, client)
            await client.insist(client.make("first", "POST", "/fall", "0"))
            strike = asyncio.create_task(_strike_soon(how, faults, guest, 0.2, 0.6))
            requests, _ = await asyncio.gather(_write_on(client, strike.done, 0.02), strike)
            for request in requests[::10]:
                await client.insist(request)
            _look_for_trace(faults, guest["name"])

    asyncio.run(play())


def revive(how, faults):
    """A diary that is held outlives some nodes. More die while `upgrade --force` revives it."""
    def held(name):
        guest = faults.cluster.manage(f"/v1/guests/{name}")
        return guest and guest["state"] == "halted" and guest

    def force(name, revision):
        """The command is repeated only if the status says that it was not carried out."""
        guest = faults.cluster.manage(f"/v1/guests/{name}")
        if guest and not guest["upgrading"] and guest["revision"] == revision:
            faults.operate("upgrade", name, faults.cluster.module("diary"), "--force")
        return guest and guest["revision"] != revision

    async def play():
        async with aimed.own_guest(faults, "held", "diary") as client:
            name = client.guest.name
            _, port = aimed.once_whole(faults, client)
            requests = await _write_on(client, lambda: True)
            requests.append(client.make("last", "POST", "/fall", "0"))
            await client.pipeline(requests[-1:], port)
            _strike(how, faults, await_recovery(faults, partial(held, name)))
            guest = await_recovery(faults, partial(held, name))
            _look_for_trace(faults, name)
            await asyncio.gather(
                asyncio.to_thread(await_recovery, faults, partial(force, name, guest["revision"])),
                _strike_soon(how, faults, guest, 0, 0.15))
            _settled(faults, name)
            await asyncio.gather(_write_on(client, lambda: True), *map(client.insist, requests))

    asyncio.run(play())


def backup_under_load(faults):
    with faults.claim("no_pause", ["large"]):
        for _ in range(3):
            back_up(faults, "large", faults.cluster.folder.parent / "large.backup")


def back_up(faults, name, path):
    """Tries until it has one, for a fault may come between."""
    def attempt():
        with faults.claim("backs_up", [name]):
            is_this_release = faults.cluster.release == faults.cluster.build  # The last has no such flag.
            return faults.operate("backup", name, path, *["--plain"] * is_this_release)

    faults.linger(0.3)
    await_recovery(faults, attempt)


def _restore_damaged(faults, path):
    content = bytearray(path.read_bytes())
    at = faults.random.randrange(len(content))
    damaged = path.with_suffix(".damaged")
    with faults.claim("refuses_backup", []) as window:
        window["admitted"] = 0
        for spoiled in (content[:at], content[:at] + bytes([content[at] ^ 4]) + content[at + 1:]):
            damaged.write_bytes(spoiled)
            window["admitted"] += faults.operate("restore", "damaged", damaged)


@contextmanager
def copy_of(faults, original, path, *options):
    """Yields its client."""
    guest = replace(original, name=f"copy-of-{original.name}", origin=original.name)
    faults.cluster.start_guest("restore", guest.name, path, *options)
    client = aimed.client_of(faults, guest)
    try:
        yield client
    finally:
        client.close()
    wait_for(lambda: faults.operate("stop", guest.name, "--yes"), 60)


def restore(how, faults, meanwhile=lambda: None):
    """A diary is backed up while it is written. Its copy is then asked for every reply again.

    The same kind of node dies during the backup, and again as soon as the restore has returned.
    Or else etcd is lost at that second moment.
    """
    deaths = "quiet" if how == "etcd" else how

    async def ask_copy(client, requests):
        await client.insist(client.make("first", "POST", "/draw", "0"))
        for first in range(0, len(requests), 50):
            await asyncio.gather(*(
                client.insist(client.make(each.key, each.method, each.path, each.body))
                for each in requests[first:first + 50]))
        await client.insist(client.make("last", "POST", "/", "0"))

    async def play():
        async with aimed.own_guest(faults, "original", "diary") as client:
            guest, _ = aimed.once_whole(faults, client)
            path = faults.cluster.folder.parent / f"{guest['name']}.backup"
            backup = asyncio.create_task(asyncio.to_thread(back_up, faults, guest["name"], path))
            requests, *_ = await asyncio.gather(_write_on(client, backup.done), backup,
                                                _strike_soon(deaths, faults, guest, 0.3, 0.4))
            await client.insist(client.make("draw", "POST", "/draw", "0"))
            aimed.apart_from(client, meanwhile)
            _restore_damaged(faults, path)
            with copy_of(faults, client.guest, path) as copy:
                if how == "etcd":
                    etcd_lost("alone", faults)
                _strike(deaths, faults, _settled(faults, copy.guest.name))
                await ask_copy(copy, requests)

    asyncio.run(play())


def etcd_lost(how, faults):
    """All its members' data is gone for good. Guests serve on, until `tercet rebuild` takes over."""
    lost = []
    if how == "after-a-repair":  # The former seat comes back with a whole, stale ledger.
        faults.kill(faults.seat())
        faults.linger(0.2, 3)
    faults.kill(*ETCD)
    data = faults.cluster.folder / "etcd"
    shutil.rmtree(data)
    data.mkdir(mode=0o700)
    faults.linger(1)
    if how == "and-a-disk":
        lost = ["--lost", faults.seat()]
        faults.kill(lost[1])
        faults.spoil_disk(lost[1], "wiped")
    faults.doom(*HOSTS)  # They exit at an etcd that is not their own.
    faults.lose_calls_of(faults.cluster.gateways)
    with faults.claim("unlisted"):
        with faults.claim("declared_lost", []) as window:
            window["seats"] = len(lost) // 2
            faults.operate("rebuild", "--dir", faults.cluster.folder, *lost)
        faults.heal()


def etcd_lost_in_an_upgrade(faults):
    with _upgrading(faults) as (struck, _):
        struck.set()
        etcd_lost("alone", faults)
