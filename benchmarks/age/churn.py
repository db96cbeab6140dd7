"""Guests that come and go: as fast as possible to age a cluster, or at the pace that it is meant for."""

import base64
import concurrent.futures
import contextlib
import sys
import threading
import time
import uuid
from collections.abc import Iterator

from harness import Cluster, Reply, request, wait_until, wasm

TENANTS = 200
STOPS_A_MINUTE = 100
# Its _start returns at once, so that a deployment costs little beside its records.
EMPTY_MODULE = bytes.fromhex("0061736d01000000010401600000030201000503010001"
                             "071302065f73746172740000066d656d6f727902000a040102000b")


class Api:
    """The management API of whichever controller leads."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.leader_url = cluster.nodes[cluster.leader()]["admin_url"]

    def attempt(self, method: str, path: str, body: dict[str, str] | None) -> Reply | None:
        reply = request(method, self.leader_url + path, body, token=self.cluster.token)
        if reply.status == 307:
            self.leader_url = reply.headers["Location"].removesuffix(path)
        return None if reply.status in (307, 429, 503) else reply

    def call(self, method: str, path: str, body: dict[str, str] | None = None) -> None:
        reply = wait_until(f"{method} {path} is taken", lambda: self.attempt(method, path, body))
        if reply.status not in (200, 204):
            raise RuntimeError(f"{method} {path} got {reply.status}: {reply.body.decode()}")

    def come_and_go(self, number: int, module: bytes, lifetime: float) -> None:
        """Each has a name and a callers' token of its own. `at-once` spares its tenant's ration of placements."""
        name = f"shop-{uuid.uuid4().hex[:12]}"
        self.call("POST", "/v1/guests", {
            "name": name, "wasm": base64.b64encode(module).decode(), "tenant": f"merchant-{number % TENANTS}",
            "caller_token": uuid.uuid4().hex, "release": "at-once"})
        time.sleep(lifetime)
        self.call("DELETE", f"/v1/guests/{name}")


def age(cluster: Cluster, stops: int, at_once: int) -> None:
    api, began = Api(cluster), time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(at_once) as pool:
        ended = pool.map(lambda number: api.come_and_go(number, EMPTY_MODULE, 0), range(stops))
        for count, _ in enumerate(ended, start=1):
            if count % 2000 == 0:
                print(f"{count} stops in {time.monotonic() - began:.0f} s", file=sys.stderr, flush=True)


@contextlib.contextmanager
def usual_churn(cluster: Cluster) -> Iterator[list[concurrent.futures.Future[None]]]:
    """Ledgers that each live for 2 s. The list gains an item for each, and any failure is raised at the end."""
    api, module, is_over = Api(cluster), wasm("payments").read_bytes(), threading.Event()
    guests: list[concurrent.futures.Future[None]] = []

    def start_guests() -> None:
        while not is_over.wait(60 / STOPS_A_MINUTE):
            guests.append(pool.submit(api.come_and_go, len(guests), module, 2))

    with concurrent.futures.ThreadPoolExecutor(64) as pool:
        starter = pool.submit(start_guests)
        try:
            yield guests
        finally:
            is_over.set()
            starter.result()
    for guest in guests:
        guest.result()
