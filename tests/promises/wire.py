"""A small HTTP/1.1 client with keep-alive that never retries by itself, so all is on record."""

import asyncio
from collections import defaultdict
from time import monotonic
from urllib.parse import urlsplit

from record import SILENCE, UNSENT, Exchange

IDLE_CONNECTIONS = 64


class Wire:
    def __init__(self, address):
        self._address = address
        self._idle = defaultdict(list)

    async def exchange(self, port, request_id, respond_async, message, patience):
        """Sends the message once. Returns the exchange, and the port of a redirect if it is one."""
        exchange = Exchange(request_id, port, respond_async, monotonic(), 0, UNSENT)
        writer, headers = None, {}
        try:
            async with asyncio.timeout(patience):
                reader, writer = await self._connect(port)
                exchange.status, exchange.sent = SILENCE, monotonic()
                writer.write(message)
                exchange.status, headers, exchange.body = await _read_response(reader)
            if headers.get("connection") != "close" and len(self._idle[port]) < IDLE_CONNECTIONS:
                self._idle[port].append((reader, writer))
                writer = None
        except (OSError, asyncio.IncompleteReadError):
            pass
        finally:
            if writer:
                writer.transport.abort()
        exchange.ended = monotonic()
        exchange.problem = headers.get("content-type") == "application/problem+json"
        exchange.retry_after = "retry-after" in headers
        exchange.replayed = headers.get("idempotent-replayed") == "true"
        return exchange, urlsplit(headers["location"]).port if exchange.status == 307 else None

    async def _connect(self, port):
        while self._idle[port]:
            reader, writer = self._idle[port].pop()
            if not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.close()
        return await asyncio.open_connection(self._address, port)


async def _read_response(reader):
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().rstrip().split("\r\n")
    fields = (line.partition(":") for line in lines)
    headers = {name.lower(): value.strip() for name, _, value in fields}
    body = await reader.readexactly(int(headers["content-length"]))
    return int(first.split()[1]), headers, body.decode("latin-1")
