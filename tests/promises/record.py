"""The record: all that clients sent and got back, and what was done to the cluster meanwhile.

It is a folder of JSON lines, and the checks see nothing else. Times are seconds on the machine's
monotonic clock, which all processes share.
"""

import json
import os
import struct
import threading
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

TURNED_AWAY = -2  # HTTP/2 refused the stream, or went away before it.
UNSENT = -1  # No connection was made.
SILENCE = 0  # The connection broke, or the client stopped waiting.
REFUSALS = {400, 401, 404, 410, 413, 422, 429, 503}


@dataclass(slots=True)
class Exchange:
    """One HTTP request, and what came of it."""

    request: int
    gateway: int  # Its port.
    respond_async: bool
    sent: float
    ended: float
    status: int
    problem: bool = False  # The answer is application/problem+json, so Tercet's own.
    retry_after: bool = False
    replayed: bool = False
    body: str = ""
    dialled: bool = False  # It opened its connection.
    passed_to: int = 0  # If it was passed on, the port of the gateway that the reply names.
    http2: bool = False
    followed: bool = False  # More was written to its connection before its answer came.
    gave_up: bool = False  # The client's patience ran out, which includes the time to connect.

    def __repr__(self) -> str:
        marks = [name for name in ("http2", "respond_async", "replayed", "problem", "followed", "gave_up")
                 if getattr(self, name)] + [f"passed to {self.passed_to}"] * bool(self.passed_to)
        return (f"<{self.sent:.4f} to {self.ended:.4f} at {self.gateway}, {', '.join([*marks, str(self.status)])} "
                f"{self.body[:200]}>")

    @property
    def owner(self):
        """The port of the gateway that released the reply."""
        return self.passed_to or self.gateway

    @property
    def is_reply(self):
        return self.status >= 200 and self.status != 202 and not self.problem

    @property
    def confirms(self):
        """The input is saved, and is or will be delivered once."""
        return self.status == 202 or self.is_reply

    @property
    def denies(self):
        """This copy of the input was not given to the guest, and never will be."""
        return self.status in (UNSENT, TURNED_AWAY) or (self.problem and self.status in REFUSALS)


@dataclass(slots=True)
class Request:
    """One input, however often it was sent."""

    id: int
    made: float
    key: str | None
    method: str
    path: str
    body: str
    padding: int = 0  # Spaces sent after the body.
    marker: int | None = None  # An account that loses a cent each time this input is delivered.
    persistent: bool = True  # The client repeats it until it has a final answer.
    must_get: int | None = None  # It is faulty on purpose, and this is the documented refusal.
    caller: int = 0  # Whose credentials it comes with.
    verbatim: bool = False  # All its tries have the same bytes, so one may join another.
    crashes: bool = False  # It makes the guest trap, halfway through a change.
    exchanges: list = field(default_factory=list)

    def __repr__(self) -> str:
        return f"{self.describe()}, key {str(self.key)[:36]}, caller {self.caller}, {self.body[:100]!r}: {self.exchanges}"

    @property
    def reply(self):
        return next((each for each in self.exchanges if each.is_reply), None)

    @property
    def can_be_dated(self):
        """What a socket merges may belong to a tick before its sending (architecture.md)."""
        return not any(each.followed for each in self.exchanges)

    @property
    def has_uuid(self):
        return len(self.key or "") == 36

    def got(self, refusal):
        return next((each for each in self.exchanges if each.problem and each.status == refusal),
                    None)

    def describe(self):
        return f"request {self.id}, {self.method} {self.path}, made at {self.made:.3f}"

    @property
    def confirmed_at(self):
        """A 202 says that the input is saved. Its key is judged later, and may still be refused."""
        if not self.reply and (self.got(400) or self.got(410) or self.got(422)):
            return None
        return min((each.ended for each in self.exchanges if each.confirms), default=None)

    @property
    def offered_at(self):
        """The first moment at which the guest could have been given it, if it could at all."""
        return min((each.sent for each in self.exchanges if not each.denies), default=None)


@dataclass
class Guest:
    name: str
    module: str
    rate: float  # Of new requests a second.
    env: dict = field(default_factory=dict)
    stray_share: float = 0.3  # Of the tries, which go to any gateway even while the owner answers.
    # These are the documented defaults. One that is left as it is is not passed to `deploy`.
    key_limit: int = 300_000
    rate_limit: int = 10_000
    caller_token: str = ""
    release: str = "scheduled"
    grace: str = ""
    host_name: str = ""
    slip_burst: int = 64
    slip_refill: int = 20  # In seconds.
    may_repeat_calls: bool = True  # Its issuer is declared to honour idempotency keys.
    origin: str = ""  # The guest from whose backup it was restored.
    requests: list = field(default_factory=list)
    copies: list = field(default_factory=list)  # They remember its past, so they have other rules.

    @property
    def is_of_an_episode(self):
        return "-" in self.name

    def deliveries(self):
        """(seq, request, reply) for each request that was answered, in the guest's order."""
        answered = ((request, request.reply) for request in self.requests)
        numbered = [(json.loads(reply.body)["seq"], request, reply)
                    for request, reply in answered if reply]
        return sorted(numbered, key=lambda delivery: delivery[0])


@dataclass
class Record:
    guests: dict
    events: dict  # Lists, by kind: calendar, status, decisions, window, call, churn, fault, died, starved.

    def running(self, *modules):
        return [guest for guest in self.guests.values() if guest.module in modules]

    def windows(self, claim):
        return [window for window in self.events["window"] if window["claim"] == claim]

    def is_within(self, claim, guest, exchange):
        return any(window["start"] < exchange.ended and exchange.sent < window["end"]
                   for window in self.windows(claim) if guest.name in window["guests"])


class Writer:
    """Appends to one file of a record, from any thread."""

    def __init__(self, path):
        self._file = open(path, "w")
        self._lock = threading.Lock()

    def write(self, kind, value):
        line = json.dumps([kind, value]) + "\n"
        with self._lock:
            self._file.write(line)

    def write_fields(self, kind, value):
        self.write(kind, [getattr(value, name) for name in value.__slots__])

    def close(self):
        with self._lock:
            self._file.close()


class Progress:
    """When the newest of a guest's requests that got a reply was made, and the newest that got a 202.

    It lets an episode wait for the clients, which are other processes. The checks do not read it.
    """

    KINDS = ("reply", "202")
    _TIME = struct.Struct("d")

    def __init__(self, folder, name):
        self._file = os.open(folder / f"{name}.progress", os.O_RDWR | os.O_CREAT)

    def newest(self, kind):
        saved = os.pread(self._file, self._TIME.size, self._TIME.size * self.KINDS.index(kind))
        return self._TIME.unpack(saved)[0] if saved else 0

    def note(self, request, exchange):
        kind = "reply" if exchange.is_reply else "202"
        if exchange.confirms and not request.must_get and request.made > self.newest(kind):
            os.pwrite(self._file, self._TIME.pack(request.made), self._TIME.size * self.KINDS.index(kind))

    def close(self):
        os.close(self._file)


def _lines(path):
    with open(path) as file:
        yield from map(json.loads, file)


def _discount_acknowledgements(record):
    """A wrong calendar may refuse a UUIDv7 after its 202, and take its repeat once it is right."""
    for window in record.windows("calendar_is_wrong"):
        requests = (each for name in window["guests"] for each in record.guests[name].requests)
        for exchange in (exchange for each in requests if each.has_uuid
                         for exchange in each.exchanges):
            if exchange.status == 202 and window["start"] < exchange.ended < window["end"]:
                exchange.status = SILENCE


def load_events(folder: Path) -> dict:
    events = defaultdict(list)
    for kind, value in _lines(folder / "events.jsonl"):
        events[kind].append(value)
    return events


def load(folder: Path):
    events = load_events(folder)
    guests = {settings["name"]: Guest(**settings) for settings in events.pop("guest")}
    for guest in guests.values():
        for kind, values in _lines(folder / f"{guest.name}.jsonl"):
            if kind == "request":
                guest.requests.append(Request(*values))
            else:
                guest.requests[values[0]].exchanges.append(Exchange(*values))
    for copy in [guest for guest in guests.values() if guest.origin]:
        guests[copy.origin].copies.append(guests.pop(copy.name))
    record = Record(guests, events)
    _discount_acknowledgements(record)
    return record
