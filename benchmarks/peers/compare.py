"""Offers each system in turn the same rate of 500-byte payments, and prints one line for each.

Each keeps three copies on this machine's disk. The CPU is that of its servers alone.
docs/performance.md says what each promises for it. TERCET_BUILD picks Tercet's build.
"""

import argparse
import contextlib
import json
import os
import pathlib
import subprocess
import sys

import load
from postgres_peer import Postgres
from redis_peer import Redis

ROOT = pathlib.Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "tests" / "cluster"))
from harness import TERCET, Cluster  # noqa: E402


def bench_flags(options):
    return [f"--rate={options.rate}", f"--duration={options.seconds}s", "--quiet", "--json"]


def figures_of(report):
    return load.Figures(report["replies_per_second"], report["replies_per_cpu_second"],
                        report["p50_ms"], report["p99_ms"])


def tercet(options):
    with contextlib.closing(Cluster(hosts=3, gateways=1)) as cluster:
        done = cluster.run("bench", "--guests=1", "--bodies=500", f"--rate-limit={2 * options.rate}",
                           f"--bandwidth-mib={16 + options.rate // 500}", *bench_flags(options))
    return figures_of(json.loads(done.stdout))


def etcd(options):
    report = subprocess.check_output([ROOT / "benchmarks/etcd/run", *bench_flags(options)],
                                     env=os.environ | {"TERCET": str(TERCET)})
    return figures_of(json.loads(report))


SYSTEMS = {
    "tercet": tercet,
    "postgres": lambda options: load.measure(Postgres, options.rate, options.seconds),
    "redis": lambda options: load.measure(Redis, options.rate, options.seconds),
    "etcd": etcd,
}


def main():
    parser = argparse.ArgumentParser(prog="benchmarks/peers/run", description=__doc__)
    parser.add_argument("--only", choices=SYSTEMS, action="append", help="may be repeated")
    parser.add_argument("--rate", type=int, default=4000, help="payments a second")
    parser.add_argument("--seconds", type=int, default=20)
    options = parser.parse_args()
    for name in options.only or SYSTEMS:
        rate, per_cpu_second, p50_ms, p99_ms = SYSTEMS[name](options)
        print(f"{name}: {rate:.0f}/s of {options.rate} offered, {per_cpu_second:.0f} per CPU-s,"
              f" p50 {p50_ms:.1f} p99 {p99_ms:.1f} ms", flush=True)


if __name__ == "__main__":
    main()
