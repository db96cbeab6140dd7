"""Guests that call a mock card issuer, and a check of their replies against the issuer's books."""

import argparse
import collections
import concurrent.futures
import contextlib
import http.client
import http.server
import itertools
import json
import os
import pathlib
import random
import shutil
import ssl
import subprocess
import tempfile
import threading
import time
import urllib.parse
import uuid
from typing import Any

from measuring import TERCET, WARMUP_SECONDS, ask, await_start, phase_folder, quantile, sleep_until

TRY_TIMEOUT = 0.5
PATIENCE = 120


class Issuer(http.server.ThreadingHTTPServer):
    """Approves every charge, and acts once for each idempotency key."""

    request_queue_size = 1024

    def __init__(self, host: str) -> None:
        keys_of_card: dict[int, set[str]] = collections.defaultdict(set)

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def handle(self) -> None:
                with contextlib.suppress(ConnectionError):  # A gateway has given a call up.
                    super().handle()

            def do_POST(self) -> None:
                charge = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                keys_of_card[charge["card"]].add(self.headers["Idempotency-Key"])
                self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")

        super().__init__((host, 0), Handler)
        self.origin = f"http://{host}:{self.server_port}"
        self.keys_of_card = keys_of_card


class Shop:
    """The clients of one guest. Each charge is of a new card, for as many cents as its number."""

    cards = itertools.count(1)

    def __init__(self, name: str, url: str, gateways: list[str]) -> None:
        self.name, self.gateways = name, gateways
        self.gateway = urllib.parse.urlsplit(url).netloc
        cluster = json.loads(pathlib.Path(os.environ["TERCET_CLUSTER"]).read_text())
        self.tls = ssl.create_default_context(cadata=cluster["authority"])
        self.idle: dict[str, list[http.client.HTTPSConnection]] = collections.defaultdict(list)
        # For each card: the reply's status, when the request was due, and when the reply came.
        self.outcomes: dict[int, tuple[int, float, float]] = {}

    def insist(self, method: str, path: str, body: str | None, due: float) -> tuple[int, bytes]:
        """The status is 0 if no answer came in time."""
        key = {"Idempotency-Key": str(uuid.uuid4())}
        while time.time() < due + PATIENCE:
            gateway = self.gateway
            try:
                link = self.idle[gateway].pop()
            except IndexError:
                link = http.client.HTTPSConnection(gateway, timeout=TRY_TIMEOUT, context=self.tls)
            try:
                link.request(method, f"/g/{self.name}{path}", body, key)
                reply = link.getresponse()
                content = reply.read()
                self.idle[gateway].append(link)
                if reply.status not in (307, 409, 421, 429, 503, 504):
                    return reply.status, content
            except (OSError, http.client.HTTPException):
                link.close()
            self.gateway = random.choice(self.gateways)
            time.sleep(0.05)
        return 0, b""

    def charge(self, card: int, due: float) -> None:
        status, _ = self.insist("POST", "/charge", json.dumps({"card": card, "amount": card}), due)
        self.outcomes[card] = (status, due, time.time())

    def run(self, rate: float, start: float, end: float) -> None:
        charges, due = [], start
        with concurrent.futures.ThreadPoolExecutor(64) as pool:
            while (due := due + random.expovariate(rate)) < end:
                sleep_until(due)
                charges.append(pool.submit(self.charge, next(self.cards), due))
        for charge in charges:
            charge.result()

    def check(self, issuer: Issuer) -> collections.Counter[str]:
        counts = collections.Counter(sent=len(self.outcomes))
        for card, (status, _, _) in self.outcomes.items():
            charged = len(issuer.keys_of_card.get(card, ()))
            counts["doubled" if charged > 1 else "lost" if status == 0 else
                   "verified" if status == 200 and charged else
                   "unknown_outcomes" if status == 502 else "wrong"] += 1
        status, books = self.insist("GET", "/approved", None, time.time())
        approved = sum(card for card, outcome in self.outcomes.items() if outcome[0] == 200)
        if status != 200:
            counts["lost"] += 1
        elif not counts["lost"] and json.loads(books)["approved"] != approved:
            counts["wrong"] += 1
        counts["timed_out"] = counts["unsettled"] = counts["lost"]
        return counts

    def summary(self, rate: float, start: float, end: float) -> dict[str, Any]:
        """As `tercet bench` gives for each guest."""
        times = sorted((came, due) for _, due, came in self.outcomes.values() if due >= start)
        latencies = [1000 * (came - due) for came, due in times]
        stalls = [came - max(due, last) for (last, _), (came, due) in itertools.pairwise(times)]
        return {"name": self.name, "rate": rate, "replies": sum(came < end for came, _ in times),
                "p50_ms": quantile(latencies, 0.5), "p99_ms": quantile(latencies, 0.99),
                "longest_stall_ms": 1000 * max(stalls, default=0)}


def deploy_shop(name: str, origin: str, options: argparse.Namespace) -> str:
    home = pathlib.Path(shutil.which(TERCET) or TERCET).resolve().parent
    module = (home / "../share/tercet/guests/checkout.wasm").read_bytes()
    with tempfile.NamedTemporaryFile(suffix=".wasm") as file:
        file.write(module + b"\0\x12\1x" + random.randbytes(16))  # A custom section.
        file.flush()
        return ask("deploy", name, file.name, "--release", options.release, "--allow-call", origin,
                   "--idempotent-origin", origin, f"--env=ISSUER_URL={origin}/charge",
                   "--env=ATTEMPTS=3")["url"]


def charge_cards(names: list[str], rate: float, options: argparse.Namespace) -> dict[str, Any]:
    """Deploys a share's last guests, sends each `rate` charges a second, and stops them."""
    gateways = [urllib.parse.urlsplit(node["url"]).netloc for node in ask("status", "--gateways")
                if node["state"] == "up"]
    issuer, shops = Issuer(options.partner), []
    threading.Thread(target=issuer.serve_forever, daemon=True).start()
    try:
        for name in names:
            shops.append(Shop(name, deploy_shop(name, issuer.origin, options), gateways))
        (phase_folder(options) / f"ready-{options.share}").touch()
        start = await_start(options)
        end = start + WARMUP_SECONDS + options.seconds
        with concurrent.futures.ThreadPoolExecutor(len(shops)) as pool:
            list(pool.map(lambda shop: shop.run(rate, start, end), shops))
        counts: collections.Counter[str] = collections.Counter()
        for shop in shops:
            counts += shop.check(issuer)
    finally:
        issuer.shutdown()
        for shop in shops:
            # A stop that is refused must not cost the report.
            subprocess.run([TERCET, "stop", shop.name, "--yes"], check=False)
    guests = [shop.summary(rate, start + WARMUP_SECONDS, end) for shop in shops]
    counts["replies"] = sum(guest["replies"] for guest in guests)
    return {"correct": counts["verified"] > 0 == counts["wrong"] + counts["lost"] + counts["doubled"],
            "counts": counts, "guests": guests}
