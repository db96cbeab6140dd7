"""Banks with the habits of real ones, and shoppers who pay through a guest. Both keep records, from
which `wrongs` judges a run. Nothing here shares code with Tercet, or asks it what happened."""

import asyncio
import collections
import gzip
import json
import random
import urllib.parse
import zlib

CODINGS = {"": bytes, "gzip": gzip.compress, "deflate": zlib.compress}
BROKEN = (OSError, asyncio.IncompleteReadError, asyncio.TimeoutError)


def is_overdrawn(card):
    return card % 19 == 0


async def read_message(reader):
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    headers = {name.lower(): value for name, _, value in (line.partition(": ") for line in lines)}
    return first, headers, await reader.readexactly(int(headers.get("content-length", 0)))


class Bank:
    """It reads keys from `key_header`, or ignores them. The card decides its other habits."""

    def __init__(self, key_header):
        self.key_header = key_header
        self.sendings, self.charges = collections.Counter(), collections.Counter()
        self.outcomes = {}  # By key: a future status.
        self.server = self.origin = None

    async def open(self):
        self.server = await asyncio.start_server(self.serve, "127.0.0.1", 0, backlog=4096)
        self.origin = f"http://127.0.0.1:{self.server.sockets[0].getsockname()[1]}"

    async def decide(self, card, key):
        self.sendings[card] += 1
        if first := self.outcomes.get(key):
            if not first.done() and card % 3:
                return (409, 422)[card % 3 - 1], ""
            return await first, "Idempotent-Replayed: true\r\n"
        outcome = asyncio.get_running_loop().create_future()
        if key:
            self.outcomes[key] = outcome
        self.charges[card] += not is_overdrawn(card)
        await asyncio.sleep(1.5 if card % 7 == 0 else 0.03)
        outcome.set_result(402 if is_overdrawn(card) else 200)
        return outcome.result(), ""

    async def serve(self, reader, writer):
        """Without a word, it closes a connection that has rested for 0.2 s, and some right after an answer."""
        try:
            _, headers, body = await read_message(reader)
            while True:
                card = json.loads(body)["card"]
                status, more = await self.decide(card, headers.get(self.key_header))
                coding, pack = list(CODINGS.items())[card // 12 % 3]
                body = pack(f"receipt {card}".encode())
                more += f"Content-Encoding: {coding}\r\n" if coding else ""
                writer.write(f"HTTP/1.1 {status} X\r\n{more}Content-Length: {len(body)}\r\n\r\n".encode() + body)
                if card % 23 == 0:
                    writer.write_eof()
                    return
                async with asyncio.timeout(0.2):
                    _, headers, body = await read_message(reader)
        except (*BROKEN, asyncio.CancelledError):
            pass
        finally:
            writer.close()


class Shoppers:
    """Each order has a card and a key of its own, and is repeated at any gateway until it has a final answer."""

    def __init__(self, gateway_urls, guests):
        self.idle = {urllib.parse.urlsplit(url).port: [] for url in gateway_urls}
        self.guests = guests
        self.made, self.answers, self.orders = 0, {}, set()

    async def ask(self, port, card):
        reader, writer = self.idle[port].pop() if self.idle[port] else await asyncio.open_connection("127.0.0.1", port)
        body = json.dumps({"card": card, "amount": 5})
        writer.write(f"POST /g/{self.guests[card % len(self.guests)]}/charge HTTP/1.1\r\nHost: shop\r\n"
                     f"Idempotency-Key: order-{card}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        try:
            first, _, answer = await read_message(reader)
        except BROKEN:
            writer.close()
            raise
        self.idle[port].append((reader, writer))
        return int(first.split()[1]), answer.decode(errors="replace")

    async def order(self, card):
        while card not in self.answers:
            try:
                status, body = await self.ask(random.choice(list(self.idle)), card)
            except BROKEN:
                status, body = 503, ""
            if status in (429, 503, 504):
                await asyncio.sleep(random.uniform(0.1, 1))
            else:
                self.answers[card] = status, body

    async def shop_during(self, work, rate):
        """Orders come at `rate` while `work` runs on another thread. Returns their cards, once all are answered."""
        loop, first = asyncio.get_running_loop(), self.made
        began, working = loop.time(), loop.run_in_executor(None, work)
        while not working.done():
            while self.made - first < rate * (loop.time() - began) and len(self.orders) < 5 * rate:
                self.orders.add(order := asyncio.create_task(self.order(self.made)))
                order.add_done_callback(self.orders.discard)
                self.made += 1
            await asyncio.sleep(0.005)
        await working
        await asyncio.wait_for(asyncio.gather(*self.orders), 180)
        return range(first, self.made)

    def close(self):
        for connections in self.idle.values():
            for _, writer in connections:
                writer.close()


def wrongs(card, answer, bank, may_be_unknown):
    """Yields what is wrong with one order. The guest passes the bank's answer on, or says 502 for "unknown"."""
    status, body = answer
    charges = bank.charges[card]
    if charges > 1:
        yield "charged twice"
    if status == 200 and not charges:
        yield "approved, and not charged"
    if status not in (200, 502) and (charges or status != 402 or not is_overdrawn(card)):
        yield f"told {status}, with {charges} charges"
    if status in (200, 402) and body != f"receipt {card}":
        yield "another's receipt, or an undecoded one"
    if status == 502 and not may_be_unknown and (charges or not bank_may_have_closed(body)):
        yield f"unknown without cause: {body}"


def bank_may_have_closed(reason):
    """Nobody can tell a close that crosses a request from one that follows its charge.
    So a call that may be repeated is, and a refusal of that is not believed."""
    return "closed a kept connection" in reason or reason.endswith("its repeat got 402")
