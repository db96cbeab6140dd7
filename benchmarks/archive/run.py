#!/usr/bin/env python3
"""What the archive costs a guest that makes no calls, what one archiver carries, and how long a site
takes to come back.

It needs `make configure-tests`, and `cmake --build build --target all hoarder_wasm`. Clusters are made under
TMPDIR. A site takes three times its guests' size in memory, and on disk four times and twice more for each archiver.
"""

import argparse
import concurrent.futures
import contextlib
import json
import os
import pathlib
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
import uuid
from typing import Iterator

BUILD = pathlib.Path(__file__).resolve().parents[2] / "build"
AT_ONCE = max(1, len(os.sched_getaffinity(0)) // 4)


def tercet(*arguments: object) -> str:
    command = [str(word) for word in (BUILD / "tercet", *arguments)]
    return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE).stdout


@contextlib.contextmanager
def cluster(*flags: object) -> Iterator[pathlib.Path]:
    with tempfile.TemporaryDirectory() as folder:
        os.environ["TERCET_CLUSTER"] = folder + "/cluster.json"
        tercet("up", "--dir", folder, "--detach", "--port", 0, *flags)
        try:
            yield pathlib.Path(folder)
        finally:
            tercet("down", "--dir", folder)


def cpu_seconds(folder: pathlib.Path, nodes: str) -> float:
    ticks = 0
    for file in (folder / "run").glob(nodes):
        stat = pathlib.Path(f"/proc/{json.loads(file.read_bytes())['pid']}/stat").read_bytes()
        ticks += sum(map(int, stat.rsplit(b")", 1)[1].split()[11:13]))
    return ticks / os.sysconf("SC_CLK_TCK")


def measure_cost(options: argparse.Namespace) -> None:
    for archivers in (0, 1, 3) * options.rounds:
        with cluster("--hosts", 7, "--archivers", archivers) as folder:
            before = cpu_seconds(folder, "*"), cpu_seconds(folder, "a*")
            report = json.loads(tercet("bench", "--json", "--quiet", "--guests", 2, "--rate", options.rate,
                                       "--warmup", "0s", "--duration", f"{options.seconds}s"))
            spent, archiving = cpu_seconds(folder, "*") - before[0], cpu_seconds(folder, "a*") - before[1]
        print(f"{archivers} archivers: {report['counts']['verified'] / spent:.0f} replies per CPU-second, "
              f"{archiving / spent:.1%} of the CPU in archivers", flush=True)


def count_behind() -> int:
    return sum(bool(guest["archive"]["behind"]) for guest in json.loads(tercet("status", "--json"))["guests"])


def measure_load(options: argparse.Namespace) -> None:
    """One archiver's work for each request, and then how soon it catches up after a stall."""
    with cluster("--hosts", options.hosts, "--slots", 24, "--archivers", 1) as folder:
        pid = json.loads((folder / "run/a1.json").read_bytes())["pid"]

        def spent() -> tuple[float, int]:
            return cpu_seconds(folder, "a*"), int(pathlib.Path(f"/proc/{pid}/io").read_bytes().split()[3])

        with concurrent.futures.ThreadPoolExecutor() as pool:
            bench = pool.submit(tercet, "bench", "--quiet", "--guests", options.guests, "--rate", options.rate,
                                "--bodies=500", "--http2", "--duration", f"{options.seconds + 60}s")
            time.sleep(20)
            before = spent()
            time.sleep(options.seconds)
            cpu, written = (after - first for after, first in zip(spent(), before))
            requests = options.rate * options.seconds
            print(f"For each request, {cpu / requests * 1e6:.1f} µs of CPU and {written / requests:.0f} bytes written")
            os.kill(pid, signal.SIGSTOP)
            time.sleep(6)
            os.kill(pid, signal.SIGCONT)
            before, began = spent(), time.monotonic()
            while count_behind():
                time.sleep(0.1)
            print(f"After a stall of 6 s it caught up in {time.monotonic() - began:.1f} s, "
                  f"and wrote {spent()[1] - before[1] >> 20} MiB", flush=True)
            bench.result()


def post(url: str) -> bytes:
    """Repeats under one key, since a guest that fills its memory takes seconds."""
    request = urllib.request.Request(url, b"", {"Idempotency-Key": str(uuid.uuid4())})
    until = time.monotonic() + 120
    while True:
        try:
            with urllib.request.urlopen(request, timeout=60) as reply:
                return bytes(reply.read())
        except urllib.error.HTTPError as error:
            if error.code not in (503, 504) or time.monotonic() > until:
                raise
            time.sleep(0.5)


def fill_guest(number: int, mib: int) -> bytes:
    guest = json.loads(tercet("deploy", f"g{number}", next(BUILD.rglob("hoarder.wasm")), "--json",
                              "--memory-mib", mib))
    post(guest["url"] + "/memory/" + str(mib))
    return post(guest["url"] + "/sum")


def measure_site(options: argparse.Namespace) -> None:
    with cluster("--hosts", options.hosts, "--slots", 24, "--archivers", 0) as folder:
        with concurrent.futures.ThreadPoolExecutor(AT_ONCE) as pool:
            sums = list(pool.map(fill_guest, range(options.guests), [options.mib] * options.guests))
        # They join now, so that they hold each state as a snapshot and not as the request that made it.
        tercet("up", "--dir", folder, "--detach", "--archivers", options.archivers)
        while any(guest["archive"]["behind"] or not guest["archive"]["archivers"]
                  for guest in json.loads(tercet("status", "--json"))["guests"]):
            time.sleep(2)
        time.sleep(2)
        tercet("down", "--dir", folder)
        for part in ("hosts", "etcd"):
            shutil.rmtree(folder / part)
        tercet("up", "--dir", folder, "--detach")

        began = time.monotonic()
        tercet("restore", "--site", "--accept-loss")
        took = time.monotonic() - began
        urls = {guest["name"]: guest["url"] for guest in json.loads(tercet("status", "--json"))["guests"]}
        with concurrent.futures.ThreadPoolExecutor(AT_ONCE) as pool:
            right = sum(pool.map(lambda at: post(urls[f"g{at}"] + "/sum") == sums[at], range(options.guests)))
        print(f"{right} of {options.guests} guests of {options.mib} MiB serve their state after {took:.1f} s")
    if right < options.guests:
        raise SystemExit("some guests have a wrong state")


def main() -> None:
    measures = {"cost": measure_cost, "load": measure_load, "site": measure_site}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=measures)
    for name, default in (("rounds", 3), ("rate", 10000), ("seconds", 60),
                          ("guests", 200), ("mib", 64), ("hosts", 60), ("archivers", 3)):
        parser.add_argument("--" + name, type=int, default=default)
    options = parser.parse_args()
    measures[options.what](options)


if __name__ == "__main__":
    main()
