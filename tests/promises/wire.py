"""A small HTTP/1.1 client with keep-alive that never retries by itself, so all is on record."""

import asyncio
from collections import defaultdict
from dataclasses import dataclass
from time import monotonic
from urllib.parse import urlsplit

from record import SILENCE, UNSENT, Exchange

IDLE_CONNECTIONS = 64


@dataclass(slots=True)
class Message:
    method: str
    host: str
    target: str
    headers: dict
    body: bytes

    def encode(self):
        lines = [f"{self.method} {self.target} HTTP/1.1", f"Host: {self.host}",
                 *(f"{name}: {value}" for name, value in self.headers.items())]
        return "\r\n".join([*lines, "", ""]).encode() + self.body


class Wire:
    def __init__(self, address):
        self._address = address
        self._idle = defaultdict(list)

    async def exchange(self, port, messages, respond_async, patience, close_after=None):
        """Sends the messages, given by request id, once and on one connection.

        It may close its side so many seconds later, and then still reads the answers.
        """
        exchanges = [Exchange(each, port, respond_async, monotonic(), 0, UNSENT)
                     for each in messages]
        for exchange in exchanges[:-1]:
            exchange.followed = True
        encoded = b"".join(message.encode() for message in messages.values())
        writer, headers = None, {}
        try:
            async with asyncio.timeout(patience):
                kept = self._take_idle(port)
                exchanges[0].dialled = not kept
                reader, writer = kept or await asyncio.open_connection(self._address, port)
                for exchange in exchanges:
                    exchange.status, exchange.sent = SILENCE, monotonic()
                writer.write(encoded)
                if close_after is not None:
                    await asyncio.sleep(close_after)
                    writer.write_eof()
                for exchange in exchanges:
                    headers = await _read_response(reader, exchange)
            if close_after is None and headers.get("connection") != "close" and \
                    len(self._idle[port]) < IDLE_CONNECTIONS:
                self._idle[port].append((reader, writer))
                writer = None
        except (OSError, asyncio.IncompleteReadError) as error:
            for exchange in exchanges:
                exchange.gave_up = isinstance(error, TimeoutError) and not exchange.ended
        finally:
            if writer:
                writer.transport.abort()
        for exchange in exchanges:
            exchange.ended = exchange.ended or monotonic()
        return exchanges

    def close(self):
        for connections in self._idle.values():
            while connections:
                connections.pop()[1].transport.abort()

    def _take_idle(self, port):
        while self._idle[port]:
            reader, writer = self._idle[port].pop()
            if not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.close()
        return None


async def _read_response(reader, exchange):
    """Fills in the exchange, and returns the headers."""
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().rstrip().split("\r\n")
    fields = (line.partition(":") for line in lines)
    headers = {name.lower(): value.strip() for name, _, value in fields}
    body = await reader.readexactly(int(headers["content-length"]))
    note_answer(exchange, int(first.split()[1]), headers, body)
    return headers


def note_answer(exchange, status, headers, body):
    exchange.status, exchange.ended = status, monotonic()
    exchange.body = body.decode("latin-1")
    exchange.problem = headers.get("content-type") == "application/problem+json"
    exchange.retry_after = "retry-after" in headers
    exchange.replayed = headers.get("idempotent-replayed") == "true"
    exchange.passed_to = urlsplit(headers.get("tercet-gateway", "")).port or 0
