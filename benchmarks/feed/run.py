"""Times a feed into PostgreSQL: how far behind it is, and what it does to payments. See docs/feed.md.

It needs the targets tercet and scribe_wasm, and Debian's Python. Payments leave at a steady rate, whatever their replies do. Each is one
commit, of a new key and one of 50 balances. A payment's lag runs from its reply until a query finds it in PostgreSQL.
"""

import argparse
import asyncio
import contextlib
import itertools
import pathlib
import sys
import time
import urllib.parse
import uuid
from collections.abc import Callable, Iterator

sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[2] / "tests" / folder) for folder in ("cluster", "feed")]
from harness import Cluster, wait_until  # pylint: disable=wrong-import-position
from reports import Reports  # pylint: disable=wrong-import-position,import-error

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


def percentiles(seconds: list[float]) -> str:
    ordered = sorted(seconds)
    return "/".join(f"{1000 * ordered[int(share * (len(ordered) - 1))]:.0f}" for share in (0.5, 0.99, 1)) if ordered else "-"


class Payments:
    numbers = itertools.count()

    def __init__(self, cluster: Cluster, reports: Reports, size: int) -> None:
        self.reports, self.size = reports, size
        self.ports = [urllib.parse.urlsplit(cluster.nodes[gateway]["url"]).port for gateway in cluster.ids("g")]
        self.idle: list[Connection] = []
        self.waits: list[float] = []
        self.lags: list[float] = []
        self.unseen: dict[bytes, float] = {}  # When each had its reply.

    async def post(self, body: str, key: uuid.UUID) -> bool:
        reader, writer = self.idle.pop() if self.idle else await asyncio.open_connection("127.0.0.1", self.ports[0])
        writer.write(f"POST /g/shop/ HTTP/1.1\r\nHost: x\r\nIdempotency-Key: {key}\r\n"
                     f"Content-Length: {len(body)}\r\n\r\n{body}".encode())
        if (await reader.readuntil(b"\r\n\r\n")).startswith(b"HTTP/1.1 200"):
            self.idle.append((reader, writer))
            return True
        writer.close()
        return False

    async def pay(self, due: float) -> None:
        number, key = next(self.numbers), uuid.uuid4()
        while True:
            port = self.ports[0]
            try:
                if await self.post(f"p pay/{number} {self.size} p balance/{number % 50} {number % 19} c", key):
                    break
            except (OSError, asyncio.IncompleteReadError):
                if self.ports[0] == port:
                    self.ports.append(self.ports.pop(0))
            await asyncio.sleep(0.2)
        self.waits.append(time.monotonic() - due)
        self.unseen[b"pay/%d" % number] = time.monotonic()

    async def watch(self) -> None:
        while True:
            found = await asyncio.to_thread(self.reports.rows, "select key from store where key = any(%s)",
                                            list(itertools.islice(self.unseen, 500)))
            self.lags += [time.monotonic() - self.unseen.pop(key) for key, in found]
            await asyncio.sleep(0.01)

    async def run(self, rate: float, meanwhile: Callable[[], object], watches: bool) -> str:
        watcher = asyncio.create_task(self.watch()) if watches else None
        start, other = time.monotonic(), asyncio.create_task(asyncio.to_thread(meanwhile))
        open_payments = set()
        for due in itertools.takewhile(lambda _: not other.done(), itertools.count(start, 1 / rate)):
            await asyncio.sleep(due - time.monotonic())
            open_payments.add(payment := asyncio.create_task(self.pay(due)))
            payment.add_done_callback(open_payments.discard)
        took = time.monotonic() - start
        await asyncio.gather(other, *open_payments)
        async with asyncio.timeout(120):
            while watcher and self.unseen:
                await asyncio.sleep(0.01)
        return f"{took:.1f} s, {len(self.waits)} paid, reply {percentiles(self.waits)}, lag {percentiles(self.lags)}"


@contextlib.contextmanager
def shop(*flags: str, has_feed: bool = True) -> Iterator[tuple[Cluster, Reports]]:
    with Reports() as reports, contextlib.closing(Cluster(hosts=4, gateways=2)) as cluster:
        cluster.deploy("shop", "scribe", "--restart-on-crash", "--gateway=g1", *flags, *(reports.flags() if has_feed else []))
        yield cluster, reports


def report(name: str, run: Payments, rate: float, meanwhile: Callable[[], object], watches: bool = True) -> None:
    print(f"{name}: {asyncio.run(run.run(rate, meanwhile, watches))}", flush=True)


def steady(seconds: float, rate: float, size: int) -> None:
    for has_feed in False, True:
        with shop("--data-mib=512", has_feed=has_feed) as (cluster, reports):
            report(f"{rate:g}/s of {size} B, {'feed' if has_feed else 'none'}", Payments(cluster, reports, size), rate,
                   lambda: time.sleep(seconds), has_feed)


def down(seconds: float) -> None:
    with shop() as (cluster, reports):
        reports.stop_receiver()
        report("never reached", Payments(cluster, reports, 500), 1000, lambda: time.sleep(2), watches=False)
        reports.start_receiver()
        wait_until("it is current", lambda: cluster.report("usage", "shop")["feed"]["state"] == "current")
        reports.stop_receiver()
        report("down", Payments(cluster, reports, 500), 1000, lambda: time.sleep(seconds), watches=False)
        print(f"  gaps: {cluster.report('usage', 'shop')['feed']['gaps']}")


def faults(seconds: float) -> None:
    with shop() as (cluster, reports):
        for name, harm in [("upgrade", lambda: cluster.run("upgrade", "shop", "--env=VERSION=2")),
                           ("killed host", lambda: cluster.kill(cluster.seats("shop")[0])),
                           ("killed gateway", lambda: cluster.kill("g1"))]:
            def meanwhile(harm: Callable[[], object] = harm) -> None:
                time.sleep(1)
                harm()
                time.sleep(seconds / 3)
                cluster.await_whole()
            report(name, Payments(cluster, reports, 500), 1000, meanwhile)


def first_copy(count: int, size: int) -> None:
    data_mib = max(256, count * (size + 30) * 3 >> 20)
    with shop(f"--data-mib={data_mib}", has_feed=False) as (cluster, reports):
        at_once = min(5000, (4 << 20) // size)
        for _ in range(count // at_once):
            assert cluster.insist("shop", "POST", "/", f"m {at_once} {size}").status == 200

        def copy() -> None:
            cluster.run("upgrade", "shop", *reports.flags())
            wait_until("it is whole", lambda: reports.rows("select 1 from feed where not is_copying"), patience=3600)
        report(f"copy of {count} x {size} B", Payments(cluster, reports, 500), 1000, copy, watches=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("parts", nargs="*", default=["small", "fast", "large", "down", "faults", "copy", "large-copy"])
    arguments = parser.parse_args()
    parts: dict[str, Callable[[], None]] = {
        "small": lambda: steady(arguments.seconds, 1000, 500),
        "fast": lambda: steady(arguments.seconds, 4000, 500),
        "large": lambda: steady(arguments.seconds, 20, 100_000),
        "down": lambda: down(arguments.seconds),
        "faults": lambda: faults(arguments.seconds),
        "copy": lambda: first_copy(1_000_000, 100),
        "large-copy": lambda: first_copy(100, 1_000_000)}
    print("Times are p50/p99/most, in ms.")
    for name in arguments.parts:
        parts[name]()


if __name__ == "__main__":
    main()
