#!/usr/bin/env python3
"""The ledger in each language at its target rate, with the store and default settings.

    make language-guests && benchmarks/languages/run.py                 # all of them, for two minutes
    benchmarks/languages/run.py go hono:500 --seconds 20 --overload     # NAME or NAME:RATE

Each has a fresh cluster of three hosts, on cores of its own. As many run at once as there are cores for. `tercet bench`
checks every reply. It fails on one that is wrong or never comes. It says "missed" for a refusal, a slowed guest
or a p99 over the target.
TERCET_BUILD picks the build. TERCET_NODES_BUILD picks another for the nodes and the guests, to compare the two.
"""

import argparse
import base64
import concurrent.futures
import contextlib
import json
import os
import pathlib
import queue
import subprocess
import sys
import time
from collections.abc import Iterator
from typing import Any, NamedTuple

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "tests" / "cluster"))
from harness import NODES_BUILD, Cluster, tercet  # noqa: E402


class Ledger(NamedTuple):
    module: str
    interpreted: int  # Its target rates.
    machine_code: int
    flags: tuple[str, ...] = ()


LEDGERS = {
    "rust": Ledger("languages/ledger-rust", 5000, 10_000),
    "sqlite": Ledger("languages/ledger-sqlite", 5000, 10_000),
    "go": Ledger("languages/ledger-go", 3000, 5000, ("--listen",)),
    "go-rs256": Ledger("languages/ledger-go-rs256", 2000, 5000, ("--listen",)),
    "js": Ledger("languages/ledger-js", 1400, 5000),
    "hono": Ledger("languages/ledger-hono", 800, 3000),
}
# These run only when they are named.
OTHERS = {
    "c": Ledger("guests/payments", 5000, 10_000),
    "go-stock": Ledger("languages/ledger-go-stock", 800, 2000, ("--listen",)),
}
# Each request is offered once. A client that repeats after 2 s of silence offers several times as much.
OVERLOAD = ["--overload", "--duplicates=0", "--async=0", "--try-timeout=30s", "--connections=10000", "--connections-for=3s"]


def issue_token(folder: pathlib.Path) -> tuple[str, str]:
    """A public key and a JWT. One token serves all requests, since the guest remembers nothing of it."""
    def encoded(part: bytes) -> bytes:
        return base64.urlsafe_b64encode(part).rstrip(b"=")
    key = folder / "issuer.pem"
    subprocess.run(["openssl", "genpkey", "-quiet", "-algorithm", "RSA", "-out", key], check=True)
    public = subprocess.check_output(["openssl", "pkey", "-in", key, "-pubout", "-outform", "DER"])
    claims = {"sub": "merchant-17", "aud": "payments", "iat": int(time.time()), "exp": int(time.time()) + 86_400}
    text = b".".join(encoded(json.dumps(part).encode()) for part in ({"alg": "RS256", "typ": "JWT"}, claims))
    signature = subprocess.check_output(["openssl", "dgst", "-sha256", "-sign", key], input=text)
    return base64.b64encode(public).decode(), (text + b"." + encoded(signature)).decode()


def offer(cluster: Cluster, rate: float, seconds: int, *flags: str) -> dict[str, Any]:
    """The report of `tercet bench`, with the most cuts that the guest's speed had meanwhile."""
    cuts = 0
    with concurrent.futures.ThreadPoolExecutor() as pool:
        bench = pool.submit(cluster.report, "bench", "--use=ledger", "--bodies=500", f"--rate={rate:.0f}",
                            f"--guest-cap={rate:.0f}", f"--duration={seconds}s", "--quiet", *flags)
        while not concurrent.futures.wait([bench], timeout=5).done:
            cuts = max(cuts, cluster.guest("ledger")["slowdown"])
    return {**bench.result(), "cuts": max(cuts, cluster.guest("ledger")["slowdown"])}


def measure(cluster: Cluster, load: str, options: argparse.Namespace) -> Iterator[str]:
    name, _, given_rate = load.partition(":")
    ledger = (LEDGERS | OTHERS)[name]
    rate = int(given_rate or (ledger.machine_code if options.machine_code else ledger.interpreted))
    deploy_flags, bench_flags = [*ledger.flags, *["--machine-code"] * options.machine_code, *options.deploy], []
    if name == "go-rs256":
        issuer, token = issue_token(cluster.folder)
        deploy_flags.append(f"--env=ISSUER={issuer}")
        bench_flags.append(f"--bearer={token}")
    tercet("deploy", "ledger", NODES_BUILD / f"{ledger.module}.wasm", *deploy_flags, "--cluster", cluster.file,
           program=NODES_BUILD / "tercet")

    report = offer(cluster, rate, options.seconds, "--warmup=5s", *bench_flags)
    usage, guest = cluster.report("usage", "ledger"), cluster.guest("ledger")
    instructions = usage["instructions"] / guest["replies"]
    host_us = report["observed"]["cost"]["host_cpu_seconds"] / report["counts"]["replies"] / 3 * 1e6
    refused = sum(answer["count"] for answer in usage["answers"] if answer["status"] in (429, 503))
    is_met = report["p99_ms"] <= (25 if options.machine_code else 30) and not report["cuts"] and not refused
    yield (f"{'met' if is_met else 'missed'}, {report['replies_per_second']:.0f}/s, p50 {report['p50_ms']:.1f}"
           f" p99 {report['p99_ms']:.1f} ms, {report['replies_per_cpu_second']:.0f} per CPU-s, {host_us:.0f} us of a host,"
           f" {instructions / 1000:.0f}k instructions, {guest['slips']} slips, a deadline of {guest['deadline_ms']:g} ms,"
           f" {report['cuts']} cuts, {refused} refused")
    if options.overload:
        # It can serve no more than its clock has room for.
        offered = 2 * max(rate, usage["mips"] * 1e6 / instructions)
        yield f"offered {offered:.0f}/s"
        served = offer(cluster, offered, 20, "--warmup=5s", *OVERLOAD, *bench_flags)["replies_per_second"]
        yield f"it serves {served:.0f}, {served / rate:.0%} of its rate"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("loads", nargs="*", default=list(LEDGERS), metavar="LEDGER", help=", ".join(LEDGERS | OTHERS))
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--machine-code", action="store_true", help="turn that on, and take its targets")
    parser.add_argument("--overload", action="store_true", help="afterwards offer twice what it can serve")
    parser.add_argument("--cores", type=int, default=5, help="for each cluster and its client")
    parser.add_argument("--deploy", action="append", default=[], metavar="FLAG", help="such as --deploy=--mips=1664")
    options = parser.parse_args()
    if unknown := {load.partition(":")[0] for load in options.loads} - {*LEDGERS, *OTHERS}:
        parser.error(f"there is no ledger {', '.join(unknown)}")

    cores = sorted(os.sched_getaffinity(0))
    free_cores: queue.Queue[list[int]] = queue.Queue()
    for share in range(max(1, len(cores) // options.cores)):
        free_cores.put(cores[share * options.cores:][:options.cores])

    def run(load: str) -> bool:
        own, parts = free_cores.get(), []
        os.sched_setaffinity(0, own)  # That is this thread, and the processes that it starts.
        try:
            engine = {"machine_code": True} if options.machine_code else {}
            with contextlib.closing(Cluster(hosts=3, gateways=1, **engine)) as cluster:
                for part in measure(cluster, load, options):
                    parts.append(part)
            return True
        except AssertionError as failure:  # Of a command, whose last line says why.
            parts.append(str(failure).strip().splitlines()[-1])
            return False
        finally:
            print(f"{load}: {'; '.join(parts)}\n", end="", flush=True)
            free_cores.put(own)

    with concurrent.futures.ThreadPoolExecutor(free_cores.qsize()) as pool:
        successes = list(pool.map(run, options.loads))
    sys.exit(0 if all(successes) else 1)


if __name__ == "__main__":
    main()
