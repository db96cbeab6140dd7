"""The servers that the shops call. All that they receive goes on record."""

import asyncio
import threading
from functools import partial
from time import monotonic

NAMES = ("PLAIN_BANK", "KEYED_BANK", "MERCHANT")


class Partners:
    """Both banks approve every card. The merchant refuses the first attempt of some webhooks."""

    def __init__(self, writer):
        self.accepted = set()  # The webhooks, as (card, kind).
        self._attempted = set()
        self._writer = writer
        self._loop = asyncio.new_event_loop()
        self._servers = [self._loop.run_until_complete(asyncio.start_server(
            partial(self._serve, name), "127.0.0.1", 0, backlog=4096)) for name in NAMES]
        self.origins = {name: f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
                        for name, server in zip(NAMES, self._servers)}
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    async def _serve(self, name, reader, writer):
        try:
            while True:
                _, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().rstrip().split("\r\n")
                headers = {field.lower(): value.strip()
                           for field, _, value in (line.partition(":") for line in lines)}
                body = (await reader.readexactly(int(headers["content-length"]))).decode()
                status = self._take_webhook(headers, body) if name == "MERCHANT" else \
                    await self._charge(headers, int(body))
                writer.write(f"HTTP/1.1 {status} X\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        except (OSError, asyncio.IncompleteReadError):
            writer.close()  # Gateways die in the middle of calls.

    async def _charge(self, headers, card):
        self._writer.write("charge", {"time": monotonic(), "card": card,
                                      "key": headers["idempotency-key"]})
        await asyncio.sleep(card % 200 / 1000)  # So that faults find calls under way.
        return 200

    def _take_webhook(self, headers, body):
        card, kind, _ = body.split()
        webhook = int(card), kind
        is_accepted = int(card) % 10 != 0 or webhook in self._attempted
        self._writer.write("webhook", {
            "time": monotonic(), "body": body, "accepted": is_accepted,
            **{name: headers[f"webhook-{name}"] for name in ("id", "timestamp", "signature")}})
        (self.accepted if is_accepted else self._attempted).add(webhook)
        return 200 if is_accepted else 500
