"""How a client reaches one guest: it prefers the guest's gateway, tries others, and repeats."""

import asyncio
import itertools
import time
import uuid
import zlib
from time import monotonic
from urllib.parse import urlsplit

from record import Progress, Request, Writer
from wire import Message, Wire
from wire2 import Wire2

PASSING = {404, 429, 503, 504}  # A guest that is newer than etcd is not found for a while.
LONG_PATIENCE = 30
QUIET_SECONDS = 0.1  # After this long with no reply, the owner is no longer preferred.
HTTP2_SHARE = 0.4
MOST_HTTP2_RATE = 150  # Python's HTTP/2 is slow, and a client that is out of CPU misreads times.


class Client:
    def __init__(self, guest, urls, folder, random):
        self.guest = guest
        self.random = random
        self.deadline = None  # Of the episode, if the guest is an episode's own.
        self._gateways = [urlsplit(url).port for url in urls]
        self._writer = Writer(folder / f"{guest.name}.jsonl")
        self._progress = Progress(folder, guest.name)
        address = urlsplit(urls[0]).hostname
        self._wires = {False: Wire(address), True: Wire2(address)}
        self._http2_share = min(HTTP2_SHARE, MOST_HTTP2_RATE / max(guest.rate, 1))
        self._ids = itertools.count()
        self._owner, self._heard = self._gateways[0], 0

    def uuid7(self, seconds_ahead=0):
        milliseconds = int((time.time() + seconds_ahead) * 1000)
        bits = milliseconds << 80 | 7 << 76 | self.random.getrandbits(12) << 64
        return str(uuid.UUID(int=bits | 2 << 62 | self.random.getrandbits(62)))

    def make(self, key, method, path, body="", **more):
        more.setdefault("verbatim", self.random.random() < 0.5)
        request = Request(next(self._ids), monotonic(), key, method, path, body, **more)
        self._writer.write_fields("request", request)
        return request

    async def send(self, request, respond_async=False, gateway=None, patience=None):
        """One try, by either version of HTTP. Returns its exchange."""
        if not gateway:
            trusted = monotonic() - self._heard < QUIET_SECONDS and \
                self.random.random() > self.guest.stray_share
            gateway = self._owner if trusted else self.random.choice(self._gateways)
        message = {request.id: self._message(request, respond_async)}
        patience = patience or self.random.choice((0.3, 1, 1, 3, 8))
        wire = self._wires[self.random.random() < self._http2_share]
        [exchange] = await wire.exchange(gateway, message, respond_async, patience)
        self._writer.write_fields("exchange", exchange)
        self._progress.note(request, exchange)
        if exchange.is_reply:
            self._owner, self._heard = exchange.owner, exchange.ended
        return exchange

    async def pipeline(self, requests, gateway, respond_async=False, http2=False,
                       patience=LONG_PATIENCE):
        """One try for each, all at once on one connection."""
        messages = {request.id: self._message(request, respond_async) for request in requests}
        exchanges = await self._wires[http2].exchange(gateway, messages, respond_async, patience)
        for exchange in exchanges:
            self._writer.write_fields("exchange", exchange)
        return exchanges

    async def abandon(self, request, gateway, after):
        """One try, which closes its side of the connection after so many seconds."""
        [exchange] = await self._wires[False].exchange(
            gateway, {request.id: self._message(request, False)}, False, LONG_PATIENCE, after)
        self._writer.write_fields("exchange", exchange)

    async def insist(self, request, respond_async=False, gateway=None):
        """Tries until the answer is final, and returns that exchange."""
        for tries in itertools.count(1):
            exchange = await self.send(request, respond_async, gateway)
            if exchange.confirms or (exchange.problem and exchange.status not in PASSING):
                return exchange
            gateway = None
            await asyncio.sleep(self.random.uniform(0.01, min(0.05 * tries, 0.5)))

    async def race(self, request):
        """Sends it to every gateway at once."""
        await asyncio.gather(*(self.insist(request, gateway=each) for each in self._gateways))

    def close(self):
        for wire in self._wires.values():
            wire.close()
        self.close_record()

    def close_record(self):
        self._writer.close()
        self._progress.close()

    def _message(self, request, respond_async):
        body = (request.body + " " * request.padding).encode()
        trace = zlib.crc32(str(request.key).encode()) if request.verbatim else \
            self.random.getrandbits(32)
        headers = {"Content-Length": str(len(body)), "X-API-Key": f"caller-{request.caller}",
                   "X-Trace-Id": str(trace)}
        if request.key:
            headers["Idempotency-Key"] = f'"{request.key}"' if trace % 2 else request.key
        if respond_async:
            headers["Prefer"] = "respond-async"
        if self.guest.caller_token:
            token = "wrong" if request.must_get == 401 else self.guest.caller_token
            headers["Authorization"] = f"Bearer {token}"
        if self.guest.host_name and trace // 2 % 2:
            return Message(request.method, self.guest.host_name, request.path, headers, body)
        return Message(request.method, "promises", f"/g/{self.guest.name}{request.path}", headers,
                       body)
