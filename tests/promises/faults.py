"""The single faults from which episodes are made, and the healing that ends each episode."""

import os
import shutil
import signal
import time
from collections import Counter
from contextlib import ExitStack, closing, contextmanager, nullcontext
from functools import partial
from pathlib import Path
from time import monotonic
from urllib.parse import urlsplit

from cluster import wait_for
from record import Progress

RECOVERY_SECONDS = 90
ANSWER_SECONDS = 20
QUIET_SECONDS = 0.5  # A status does not show that a fourth seat is being retired, which takes some 40 ms.
HIGH_RUNG = 7  # It adds half a second.


class Stuck(Exception):
    """The cluster did not mend itself, so more faults would be outside the promises."""


def seats(guest):
    return [replica["host"] for replica in guest["replicas"] if not replica["learner"]]


def all_seats(guest):
    """The status shows a fourth seat as the standby."""
    return seats(guest) + [guest["standby"]] * (guest.get("seats") == 4)


def is_whole(guest):
    return guest["state"] == "serving" and \
        [replica["state"] for replica in guest["replicas"]] == ["voting"] * 3


def has_known_seats(guest: dict) -> bool:
    """Its fourth replica is not about to vote, and has not stopped."""
    return guest["standby_state"] in ("ready", "unneeded", "no-host")


def is_filled(status, gateway, movable):
    """It has its share, or else none of the movable guests is on a much fuller gateway."""
    held = Counter(guest["gateway"] for guest in status["guests"])
    return held[gateway] >= len(status["guests"]) // len(status["gateways"]) or all(
        held[guest["gateway"]] <= held[gateway] + 1
        for guest in status["guests"] if guest["name"] in movable)


def _has_exited(pid):
    try:
        return [task.name for task in Path(f"/proc/{pid}/task").iterdir()] == [str(pid)] and \
            "zombie" in Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return True


def _is_stopped(pid):
    """A thread that is in the midst of a write or a renaming ends that first."""
    try:
        return all("(stopped)" in (task / "status").read_text() for task in Path(f"/proc/{pid}/task").iterdir())
    except OSError:
        return pid is None


class Faults:
    def __init__(self, cluster, guests, writer, random, issuer):
        self.cluster = cluster
        self.issuer = issuer  # Its origin.
        self.names = [guest.name for guest in guests if guest.rate]  # Of those under load.
        self._all_names = [guest.name for guest in guests]
        self.random = random
        self.episode = "start"
        self.guests = {}  # Their status when last seen whole.
        self.nodes = {}  # Likewise, of hosts and gateways.
        self.has_spares = True
        self.is_healed = False
        self.writer = writer
        self._injected = set()
        self._doomed = set()  # The nodes that have been given cause to die since the last healing.
        self._held_up = ExitStack()
        self._restarts = []

    def note(self, *words):
        self.is_healed = False
        self.writer.write("fault", {"time": monotonic(), "episode": self.episode,
                                     "what": " ".join(map(str, words))})

    @contextmanager
    def claim(self, claim, guests=None):
        """Records a stretch of time over which a promise applies. The checks know each claim."""
        window = {"claim": claim, "episode": self.episode, "start": monotonic(),
                  "guests": list(self.names if guests is None else guests)}
        try:
            yield window
        finally:
            self.writer.write("window", window | {"end": monotonic(), "load": os.getloadavg()[0]})

    @contextmanager
    def claim_answers(self, claim, guests=None):
        """The claim "saves" or "serves". A busy machine may be slow to show it, so it lasts until that has."""
        with self.claim(claim, guests) as window:
            yield
            window["due"] = monotonic()
            kind, since = ("202", window["start"]) if claim == "saves" else ("reply", window["start"] + 1)
            self.await_answers(window["guests"], kind, since)

    def await_answers(self, names: list[str], kind: str, since: float) -> None:
        """Until each guest has given a "reply" or a "202" to a request that was made after that time."""
        with ExitStack() as files:
            clients = [files.enter_context(closing(Progress(self.cluster.folder.parent, name))) for name in names]
            wait_for(lambda: all(each.newest(kind) > since for each in clients), ANSWER_SECONDS)

    def short_pause(self):
        return self.claim("short_pause") if self.has_spares else nullcontext()

    def linger(self, least, most=None):
        time.sleep(self.random.uniform(least, most or least))

    def victim(self):
        return self.guests[self.random.choice(self.names)]

    def seat(self, guest=None):
        return self.random.choice(seats(guest or self.victim()))

    def port(self, gateway):
        return urlsplit(self.nodes[gateway]["url"]).port

    def seated_on(self, hosts, count):
        """The guests that are known to be just so many short of three seats without these hosts."""
        return [name for name in self.names
                if has_known_seats(self.guests[name])
                and max(3 - len(set(all_seats(self.guests[name])) - set(hosts)), 0) == count]

    def kill(self, *nodes):
        self.lose_calls_of(nodes)
        self._end(nodes, signal.SIGKILL)

    def terminate(self, *nodes):
        self._end(nodes, signal.SIGTERM)

    def lose_calls_of(self, nodes):
        """The gateways among them will not tell what became of the calls that they sent."""
        if set(nodes) & set(self.cluster.gateways):
            self._held_up.enter_context(self.claim("gateway_lost", []))

    def doom(self, *nodes):
        """They have been given cause to exit by themselves."""
        self._doomed.update(nodes)

    def pause(self, *nodes):
        self.note("pause", *nodes)
        self._hold_up(nodes)
        self.cluster.signal(nodes, signal.SIGSTOP)

    def pause_fully(self, *nodes: str) -> None:
        """A process's other threads run on until one of them has had a CPU on which to take the signal."""
        self.pause(*nodes)
        for node in nodes:
            wait_for(partial(_is_stopped, self.cluster.pid(node)), 30, every=0.005)

    def resume(self, *nodes):
        self.note("resume", *nodes)
        self.cluster.signal(nodes, signal.SIGCONT)

    def freeze_seats(self, name: str = "") -> dict | None:
        """Pauses the controllers, so that no seat or gateway changes, and refreshes `guests`.

        Returns the status of the named guest, which is an episode's own. A status is true only if
        no controller has decided anything since, so this begins again if their logs show a decision.
        """
        def decisions():
            logged = self.cluster.decisions_logged()
            return [logged[each] for each in ([name] if name else self.names)]

        def is_frozen():
            nonlocal guest
            before = decisions()
            time.sleep(QUIET_SECONDS)
            guest = self.cluster.manage(f"/v1/guests/{name}") if name else None
            if not self.look() or (name and not (guest and is_whole(guest) and has_known_seats(guest))):
                return False
            self.pause_fully(*self.cluster.controllers)
            if decisions() == before:
                return True
            self.resume(*self.cluster.controllers)
            return False

        guest = None
        with self.claim("recovers") as window:
            window["recovered"] = bool(wait_for(is_frozen, RECOVERY_SECONDS))
        if not window["recovered"]:
            raise Stuck(self.episode)
        return guest

    def operate(self, *arguments):
        result = self.cluster.tercet(*arguments)
        self.note(*arguments, result.stdout.strip(), result.stderr.strip())
        return result.returncode == 0

    def inject(self, node, *options):
        self._injected.add(node)
        self._hold_up([node])
        if {"--disk-fail", "--disk-full"} & set(options):
            self._doomed.add(node)
        return self.operate("inject", node, *options)

    def inject_directly(self, *nodes, **fault):
        """Works while the controllers are paused. The fault is as in docs/openapi.yaml."""
        self.note("inject", *nodes, fault)
        self._injected.update(nodes)
        for node in nodes:
            self.cluster.put_fault(self.nodes[node]["admin_url"], fault)

    def step_calendars(self, machines, error_seconds):
        self.note("calendar", *machines, error_seconds)
        for machine in machines:
            self.cluster.set_calendar_error(machine, error_seconds)

    def grow(self, gateways=0, controllers=0):
        self.note("grow", gateways, controllers)
        self.cluster.grow(gateways, controllers)

    def restart(self):
        self.note("restart")
        self._restarts.append(self.cluster.restart())

    def await_restarts(self):
        while self._restarts:
            self._restarts.pop().wait()

    def keep_disk(self, host):
        """Copies a host's disk as a crash would leave it, for `spoil_disk` to put back."""
        shutil.rmtree(self._old_disk(), ignore_errors=True)
        self.pause_fully(host)
        shutil.copytree(self.cluster.disk(host), self._old_disk())
        self.resume(host)

    def spoil_disk(self, host, how):
        """The host must be dead. `how` is old, wiped or damaged."""
        self.note(how, "disk", host)
        disk = self.cluster.disk(host)
        if how == "damaged":
            for file in sorted(disk.iterdir()):
                self._damage(file)
            return
        shutil.rmtree(disk)
        if how == "old":
            self._old_disk().rename(disk)

    def heal(self):
        """Ends every fault, and waits until each guest has three voting seats again."""
        with self.claim("recovers") as window:
            self.note("heal")
            self.cluster.signal(self.cluster.nodes, signal.SIGCONT)
            self.await_restarts()
            window["recovered"] = bool(wait_for(self._mend, RECOVERY_SECONDS))
        self._doomed.clear()
        self.close_claims()
        if not window["recovered"]:
            raise Stuck(self.episode)
        self.is_healed = True

    def close_claims(self):
        """Of the gateways that have been lost or held up since the last healing."""
        self._held_up.close()

    def let_rungs_go(self):
        """After an outage a guest holds its rung for up to 4 s. That is no pause of the next fault's.

        A rung that is the least for a guest's debt lasts for minutes, so it is not waited for.
        """
        def high():
            return [self.guests[name] for name in self.names if self.guests[name]["rung"] >= HIGH_RUNG]

        with self.claim("lets_go") as window:
            has_settled = wait_for(
                lambda: self.look() and all(guest["rung"] == guest["least_rung"] for guest in high()), 10)
            window["let_go"] = bool(has_settled) and not high()

    def look(self):
        """Refreshes `guests`, and tells whether all is whole."""
        status = self.cluster.status()
        if not status:
            return False
        guests = {each["name"]: each for each in status["guests"]
                  if each["name"] in self._all_names}
        whole = len(guests) == len(self._all_names) and all(map(is_whole, guests.values()))
        nodes = {node["id"]: node for node in status["hosts"] + status["gateways"]
                 if node["id"] not in self.cluster.revoked}
        if not whole or any(node["state"] != "up" for node in nodes.values()):
            return False
        self.nodes = nodes
        self.guests, self.has_spares = guests, status["guests_without_spare"] == 0
        return True

    def _hold_up(self, nodes):
        if set(nodes) & set(self.cluster.gateways):
            self._held_up.enter_context(self.claim("gateway_held_up", []))

    def _end(self, nodes, how):
        self.note(how.name, *nodes)
        self._doomed.update(nodes)
        pids = self.cluster.signal(nodes, how)
        # After SIGTERM a gateway may stay for 65 s (operations.md).
        wait_for(lambda: all(map(_has_exited, pids)), RECOVERY_SECONDS, every=0.0005)

    def _mend(self):
        if dead := {node for node in self.cluster.nodes if not self.cluster.pid(node)}:
            if unasked := sorted(node for node in dead - self._doomed if self._stays_dead(node)):
                self.writer.write("died", {"time": monotonic(), "episode": self.episode,
                                           "nodes": unasked})
            self.cluster.restart().wait()
        self._injected = {node for node in self._injected
                          if not self.operate("inject", node, "--clear")}
        if self._injected or not self.look():
            return False
        # A status may be a little old, and so show a seat voting that has just lost its disk.
        time.sleep(1.2)
        return self.look()

    def _stays_dead(self, node):
        """One that finds etcd restored starts itself again, and has no command line meanwhile."""
        return not wait_for(lambda: self.cluster.pid(node), 1)

    def _old_disk(self):
        return self.cluster.folder.parent / "old-disk"

    def _damage(self, file):
        content = bytearray(file.read_bytes())
        if not content:
            return
        at = self.random.randrange(len(content))
        if self.random.random() < 0.3:
            del content[at:]
        else:
            content[at] ^= 1 << self.random.randrange(8)
        file.write_bytes(content)
