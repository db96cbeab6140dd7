"""Open-loop transfers to a peer, timed as `tercet bench` times them: from when each was due.

A peer is a class whose constructor starts three servers, with two coroutines: connect() gives a
coroutine function of a key and a body, and audit() gives the sum of the balances and the number of
keys, as a copy has them.
"""

import asyncio
import collections
import contextlib
import json
import math
import multiprocessing
import os
import pathlib
import random
import signal
import socket
import statistics
import subprocess
import tempfile
import time
import uuid

ACCOUNTS = 1000
BALANCE = 10**9
CONNECTIONS = 192
RATE_PER_PROCESS = 1000
WARMUP = 3
# A system that cannot keep up is not sent the rest of its backlog.
OVERTIME = 2

Figures = collections.namedtuple("Figures", "rate per_cpu_second p50_ms p99_ms")


class Servers(contextlib.ExitStack):
    """A folder, and processes that end when it is removed."""

    def __init__(self):
        super().__init__()
        self.folder = pathlib.Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.pids = []
        with contextlib.ExitStack() as held:
            self.ports = [held.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
                          for _ in range(3)]

    def start(self, *command, **options):
        process = self.enter_context(subprocess.Popen(
            list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
            cwd=self.folder, **options))
        self.callback(process.send_signal, signal.SIGINT)
        self.pids.append(process.pid)

    def cpu_seconds(self):
        """With their children's, living or ended."""
        ticks = 0
        for path in pathlib.Path("/proc").glob("[0-9]*/stat"):
            with contextlib.suppress(OSError):
                fields = path.read_text().rpartition(") ")[2].split()
                if int(path.parent.name) in self.pids or int(fields[1]) in self.pids:
                    ticks += sum(map(int, fields[11:15]))
        return ticks / os.sysconf("SC_CLK_TCK")


def wait_until(what, condition):
    deadline = time.monotonic() + 60
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"waited a minute until {what}")
        time.sleep(0.1)


def payment():
    """A tenth of the accounts have nearly half of the traffic, as in `tercet bench`."""
    payer, payee = (int(random.random() ** 3 * ACCOUNTS) for _ in range(2))
    items = [{"sku": f"{random.getrandbits(40):010X}", "name": f"{random.getrandbits(96):024x}",
              "quantity": 1, "price": random.randrange(10**5), "taxed": True} for _ in range(4)]
    return json.dumps({"from": payer, "to": payee, "amount": random.randrange(1, 20_000),
                       "currency": "EUR", "reference": f"{random.getrandbits(64):016x}",
                       "items": items}, separators=(",", ":"))


async def offer(peer, rate, connections, start, end):
    """Returns when each payment was due, and when it was answered."""
    due_times, times = asyncio.Queue(), []

    async def serve(transfer):
        while (due := await due_times.get()) and time.monotonic() < end + OVERTIME:
            await transfer(str(uuid.uuid4()), payment())
            times.append((due, time.monotonic()))

    clients = [asyncio.create_task(serve(await peer.connect())) for _ in range(connections)]
    due = start
    while (due := due + random.expovariate(rate)) < end:
        await asyncio.sleep(due - time.monotonic())
        due_times.put_nowait(due)
    for _ in clients:
        due_times.put_nowait(None)
    await asyncio.gather(*clients)
    return times


def generate(*arguments):
    return asyncio.run(offer(*arguments))


def measure(start_peer, rate, seconds):
    processes = math.ceil(rate / RATE_PER_PROCESS)
    with Servers() as servers, multiprocessing.Pool(processes) as pool:
        peer = start_peer(servers)
        start = time.monotonic() + 2
        began, end = start + WARMUP, start + WARMUP + seconds
        share = (peer, rate / processes, max(1, CONNECTIONS // processes), start, end)
        running = pool.starmap_async(generate, [share] * processes, chunksize=1)
        time.sleep(began - time.monotonic())
        cpu_before = servers.cpu_seconds()
        time.sleep(end - time.monotonic())
        cpu_seconds = servers.cpu_seconds() - cpu_before
        times = [pair for some in running.get() for pair in some]
        wait_until("a copy has every payment, and no money is missing",
                   lambda: asyncio.run(peer.audit()) == (ACCOUNTS * BALANCE, len(times)))
    replies = sum(began <= answered < end for _, answered in times)
    # One that has fallen behind may have answered only what was due during the warm-up.
    waits = [answered - due for due, answered in times if answered >= began]
    percentiles = statistics.quantiles(waits, n=100)
    return Figures(replies / seconds, replies / cpu_seconds, percentiles[49] * 1e3,
                   percentiles[98] * 1e3)
