"""How a client reaches one guest: it prefers the guest's gateway, tries others, and repeats."""

import asyncio
import itertools
import time
import uuid
from time import monotonic
from urllib.parse import urlsplit

from record import Request
from wire import Wire

PASSING = {404, 429, 503, 504}  # A guest that is newer than etcd is not found for a while.
LONG_PATIENCE = 30
QUIET_SECONDS = 0.1  # After this long with no reply, the owner is no longer preferred.


class Client:
    def __init__(self, guest, urls, writer, random):
        self.guest = guest
        self.random = random
        self._gateways = [urlsplit(url).port for url in urls]
        self._writer = writer
        self._wire = Wire(urlsplit(urls[0]).hostname)
        self._ids = itertools.count()
        self._owner, self._heard = self._gateways[0], 0

    def uuid7(self, seconds_ahead=0):
        milliseconds = int((time.time() + seconds_ahead) * 1000)
        bits = milliseconds << 80 | 7 << 76 | self.random.getrandbits(12) << 64
        return str(uuid.UUID(int=bits | 2 << 62 | self.random.getrandbits(62)))

    def make(self, key, method, path, body="", **more):
        request = Request(next(self._ids), monotonic(), key, method, path, body, **more)
        self._writer.write_fields("request", request)
        return request

    async def send(self, request, respond_async=False, gateway=None):
        """One try. Returns its exchange."""
        if not gateway:
            trusted = monotonic() - self._heard < QUIET_SECONDS and self.random.random() < 0.95
            gateway = self._owner if trusted else self.random.choice(self._gateways)
        message = {request.id: self._message(request, respond_async)}
        patience = self.random.choice((0.3, 1, 1, 3, 8))
        [exchange] = await self._wire.exchange(gateway, message, respond_async, patience)
        self._writer.write_fields("exchange", exchange)
        if exchange.is_reply:
            self._owner, self._heard = exchange.owner, exchange.ended
        return exchange

    async def pipeline(self, requests, gateway, respond_async=False):
        """One try for each, all at once on one connection."""
        messages = {request.id: self._message(request, respond_async) for request in requests}
        exchanges = await self._wire.exchange(gateway, messages, respond_async, LONG_PATIENCE)
        for exchange in exchanges:
            self._writer.write_fields("exchange", exchange)
        return exchanges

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
        self._wire.close()
        self._writer.close()

    def _message(self, request, respond_async):
        body = request.body + " " * request.padding
        lines = [f"{request.method} /g/{self.guest.name}{request.path} HTTP/1.1", "Host: promises",
                 f"Content-Length: {len(body)}", f"X-API-Key: caller-{request.caller}",
                 f"X-Trace-Id: {self.random.getrandbits(32)}"]
        if request.key:
            quote = self.random.choice(("", '"'))
            lines.append(f"Idempotency-Key: {quote}{request.key}{quote}")
        if respond_async:
            lines.append("Prefer: respond-async")
        if self.guest.caller_token:
            token = "wrong" if request.must_get == 401 else self.guest.caller_token
            lines.append(f"Authorization: Bearer {token}")
        return "\r\n".join([*lines, "", body]).encode()
