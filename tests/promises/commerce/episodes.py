"""An episode is a command and a failure at the same time, and is named COMMAND+FAILURE."""

import itertools
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from functools import partial
from time import monotonic

from cluster import ETCD, HOSTS
from faults import all_seats, is_whole
from lifetime import await_recovery

_versions = itertools.count(1)


def secret_value(version):
    return f"signing-secret-{version}"


def secret_file(cluster, version):
    file = cluster.folder.parent / "secret"
    file.write_text(secret_value(version))
    return file


def _view(faults, name):
    return faults.cluster.manage(f"/v1/guests/{name}")


def _change(faults, name, what, command):
    """Records whether the command said that the new version is in force."""
    for _ in range(2):
        with faults.claim("changes", [name]) as window:
            window.update(what=what, version=next(_versions), done=False)
            window["done"] = faults.operate(*command(window["version"]))


def upgrade(faults, name):
    _change(faults, name, "edition", lambda version: ("upgrade", name, f"--env=EDITION={version}"))


def new_secret(faults, name):
    _change(faults, name, "secret", lambda version: (
        "secret", "set", name, "signing", secret_file(faults.cluster, version)))


def move(faults, name):
    for gateway in faults.random.sample(faults.cluster.gateways, 3):
        faults.operate("move", name, gateway)
        faults.linger(0, 0.4)


def drain(faults, name):
    host = faults.seat(faults.guests[name])
    faults.operate("drain", host, "--wait=2s")
    await_recovery(faults, lambda: faults.operate("drain", host, "--undo"))


def change_seats(faults, name):
    faults.operate("upgrade", name, f"--replicas={7 - faults.guests[name]['seats']}")
    faults.linger(1)


def _stop(faults, name, *options):
    """Returns whether the command said that it had stopped the guest. A lost site also ends one."""
    def is_gone():
        status = faults.cluster.status()
        return status and all(guest["name"] != name for guest in status["guests"])

    return "stopped" == await_recovery(
        faults, lambda: "stopped" if faults.operate("stop", name, "--yes", *options) else is_gone())


def _restore(faults, name, *options):
    await_recovery(faults, lambda: faults.operate("restore", name, *options)
                   or (_view(faults, name) or {}).get("state") == "serving")


def replace(faults, name):
    with faults.claim("unlisted", [name]), faults.claim("continues", [name]):
        await_recovery(faults, lambda: faults.operate("restore", name, "--from-archive", "--replace", "--accept-loss"))


def stop_and_continue(faults, name):
    with faults.claim("unlisted", [name]), faults.claim("continues", [name]):
        _stop(faults, name)
        _restore(faults, name, "--from-archive", "--accept-loss")


def move_by_backup(faults, name):
    file = faults.cluster.folder.parent / "moved.backup"
    with faults.claim("unlisted", [name]), faults.claim("moves_by_backup", [name]):
        if _stop(faults, name, "--backup", file, "--plain"):
            assert file.exists(), "the stop succeeded, and wrote no backup"
        _restore(faults, name, file, "--continue")
    file.unlink(missing_ok=True)


def _any_seat(faults, guest):
    return faults.random.choice(all_seats(guest))


def _strike_seat(how, faults, guest):
    with faults.claim("no_pause" if guest["seats"] == 4 else "short_pause", [guest["name"]]) \
            if faults.episode.startswith("nothing+") else nullcontext():
        getattr(faults, how)(_any_seat(faults, guest))
        faults.linger(2.5)


def _strike_gateway(how, faults, guest):
    getattr(faults, how)(guest["gateway"])
    faults.linger(0.5, 2.5)


def _spoil_seat(how, faults, guest):
    host = _any_seat(faults, guest)
    faults.keep_disk(host)
    faults.linger(0, 1)
    faults.kill(host, guest["gateway"])
    faults.spoil_disk(host, how)


def _wipe_archiver(faults, archiver):
    faults.note("wiped disk", archiver)
    shutil.rmtree(faults.cluster.folder / "archive" / archiver)


def archiver_lost(faults, _):
    archiver = faults.random.choice(faults.cluster.archivers)
    faults.kill(archiver)
    _wipe_archiver(faults, archiver)
    faults.linger(0, 2)


def archivers_paused(faults, _):
    faults.pause(*faults.random.sample(faults.cluster.archivers, 2))
    faults.linger(1, 3)


def controllers_killed(faults, _):
    faults.kill(*faults.cluster.controllers)


def zone_destroyed(faults, guest):
    """The guest's gateway dies too, wherever it is."""
    status = await_recovery(faults, faults.cluster.status)
    zone = faults.nodes[_any_seat(faults, guest)]["zone"]
    lost = {node["id"] for role in ("hosts", "gateways", "controllers", "archivers")
            for node in status[role] if node["zone"] == zone}
    faults.kill(*sorted(lost | {guest["gateway"], faults.random.choice(ETCD)}))
    for host in sorted(lost & set(HOSTS)):
        faults.spoil_disk(host, "wiped")
    for archiver in sorted(lost & set(faults.cluster.archivers)):
        _wipe_archiver(faults, archiver)
    faults.linger(1, 3)


def blackout(faults, _):
    faults.kill(*faults.cluster.nodes)


def site_destroyed(faults, guest):
    """Only the archivers' folders and the operator's credentials are left."""
    def is_restored():
        """A move that was cut short may finish from its file first. That guest must not be replaced."""
        done = faults.cluster.tercet("restore", "--site", "--accept-loss")
        faults.note("restore --site", done.stdout.strip(), done.stderr.strip())
        return done.returncode == 0 or (
            faults.episode.startswith("move_by_backup") and ": 1 guest was not restored" in done.stderr
            and f"a guest named {guest['name']} exists" in done.stderr)

    with faults.claim("unlisted"), faults.claim("site_lost") as window:
        faults.kill(*faults.cluster.nodes)
        window["killed"] = monotonic()
        for part in ("hosts", "etcd"):
            shutil.rmtree(faults.cluster.folder / part)
        faults.restart()
        faults.await_restarts()
        await_recovery(faults, is_restored)


def nothing(faults, _):
    faults.linger(0.5)


COMMANDS = {each.__name__: each for each in (
    nothing, upgrade, new_secret, move, drain, change_seats, replace, stop_and_continue,
    move_by_backup)}
FAILURES = {
    **{f"seat_{how}": partial(_strike_seat, how) for how in ("kill", "pause")},
    **{f"gateway_{how}": partial(_strike_gateway, how) for how in ("kill", "pause", "terminate")},
    **{f"disk_{how}": partial(_spoil_seat, how) for how in ("old", "wiped", "damaged")},
    **{each.__name__: each for each in (
        nothing, archiver_lost, archivers_paused, controllers_killed, zone_destroyed, blackout,
        site_destroyed)}}
ALL = [f"{command}+{failure}" for command in COMMANDS for failure in FAILURES]
SHORT = ["upgrade+gateway_kill", "new_secret+zone_destroyed", "replace+seat_kill",
         "move_by_backup+archiver_lost", "move+gateway_terminate", "upgrade+site_destroyed"]
REFUSE_NOTHING = {f"{command}+nothing" for command in
                  ("upgrade", "new_secret", "move", "drain", "change_seats")}


def await_redundancy(faults):
    """Until then, another loss would be outside the promises."""
    def is_redundant():
        status = faults.cluster.status()
        return status and not status["guests_sharing_a_zone"] and all(
            is_whole(guest) and guest["standby_state"] in ("ready", "unneeded", "no-host")
            and guest["archive"]["archivers"] and not guest["archive"]["behind"]
            and not guest["upgrading"] for guest in status["guests"])

    await_recovery(faults, is_redundant)


def play(episode, faults):
    command, failure = episode.split("+")
    guest = faults.guests[faults.random.choice(sorted(faults.guests))]
    faults.note("aimed at", guest["name"])
    with faults.claim("refuses_nothing") if episode in REFUSE_NOTHING else nullcontext(), \
            ThreadPoolExecutor() as pool:
        commanding = pool.submit(COMMANDS[command], faults, guest["name"])
        faults.linger(0, 1)
        FAILURES[failure](faults, guest)
        faults.resume(*faults.cluster.nodes)
        faults.restart()
        commanding.result()
    faults.heal()
    await_redundancy(faults)
