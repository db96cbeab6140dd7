#!/usr/bin/env python3
"""Offers guests three times what can be run, for 15 s, and shows how they slow down and recover.

    benchmarks/cluster/recovery.py [SCENE...] [--timeline]

Before and after the overload they get a third of that capacity. Each request is offered once, and every reply is
checked. It prints a line for each scene, and fails unless the median and the 90th percentile are within 5 ms of the
usual ones ten seconds after the overload. It needs three cores. TERCET_NODES_BUILD picks another build for the nodes.
"""

import argparse
import collections
import contextlib
import csv
import os
import pathlib
import subprocess
import sys
from collections.abc import Iterable
from typing import Any, NamedTuple

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "tests" / "cluster"))
from harness import Cluster  # noqa: E402


class Scene(NamedTuple):
    guests: int
    hosts: int
    mips: int
    is_bound_by_clock: bool = False  # Otherwise the limit is the one core that all hosts share.


SCENES = {
    "hosts": Scene(guests=1, hosts=3, mips=3328),
    "crowd": Scene(guests=7, hosts=7, mips=832),
    "clock": Scene(guests=1, hosts=3, mips=208, is_bound_by_clock=True),
}
WORK = 400_000
BEFORE, OVERLOAD, RECOVERY, AFTER = 5, 15, 10, 5
SETTLING = 3  # Of the overload. Its first replies are reported apart.
USUAL_WITHIN_MS = 5
ONCE = ["--overload", "--duplicates=0", "--async=0", "--try-timeout=30s", "--connections=4000", "--connections-for=2s"]


def confine(cluster: Cluster, cores: list[int], nodes: list[str]) -> None:
    for node in nodes:
        subprocess.run(["taskset", "-apc", ",".join(map(str, cores)), str(cluster.pid(node))], check=True,
                       stdout=subprocess.DEVNULL)


def offer(cluster: Cluster, names: list[str], rate: float, seconds: int, *flags: str) -> dict[str, Any]:
    report: dict[str, Any] = cluster.report(
        "bench", *(f"--use={name}" for name in names), "--bodies=bare", "--spread=even", f"--work={WORK}", "--quiet",
        f"--rate={rate:.0f}", f"--duration={seconds}s", "--warmup=1s", *ONCE, *flags)
    return report


def capacity_of(cluster: Cluster, scene: Scene) -> float:
    """In requests a second. A guest of its own measures it, so that the others begin with no debt."""
    if scene.is_bound_by_clock:
        return scene.mips * 1e6 / WORK
    cluster.deploy("gauge")
    report = offer(cluster, ["gauge"], 500, 3)
    cluster.run("stop", "gauge", "--yes")
    return float(report["counts"]["replies"] / report["observed"]["cost"]["host_cpu_seconds"])


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[int(len(ordered) * share)] if ordered else float("inf")


def measure(cluster: Cluster, scene: Scene, shows_timeline: bool) -> tuple[str, bool]:
    capacity = capacity_of(cluster, scene)
    names = [f"guest-{number}" for number in range(scene.guests)]
    for name in names:
        cluster.deploy(name, "payments", f"--mips={scene.mips}")
    times = cluster.folder / "replies.csv"
    report = offer(cluster, names, capacity / 3, BEFORE + OVERLOAD + RECOVERY + AFTER, f"--reply-times={times}",
                   f"--guest-cap={3 * capacity / scene.guests:.0f}", f"--sale-at={BEFORE}s", f"--sale-length={OVERLOAD}s")
    rows = [(float(due), float(took)) for _, due, took in list(csv.reader(times.read_text().splitlines()))[1:]]
    began = min(due for due, _ in rows) + BEFORE
    by_second: dict[int, list[float]] = collections.defaultdict(list)
    for due, took in rows:
        by_second[int((due - began) // 1)].append(took)

    def during(first: int, end: int) -> list[float]:
        return [took for second in range(first, end) for took in by_second[second]]

    def is_usual(replies: list[float]) -> bool:
        return all(quantile(replies, share) <= quantile(usual, share) + USUAL_WITHIN_MS for share in (0.5, 0.9))

    if shows_timeline:
        for second, replies in sorted(by_second.items()):
            print(f"{second:4} s {len(replies):6} served, p50 {quantile(replies, 0.5):6.0f}, longest {max(replies):6.0f} ms")
    usual, steady = during(-BEFORE, 0), during(SETTLING, OVERLOAD)
    after = during(OVERLOAD + RECOVERY, OVERLOAD + RECOVERY + AFTER)
    back = next((f"{second} s" for second in range(RECOVERY + AFTER) if is_usual(by_second[OVERLOAD + second])), "never")
    owed = max(guest["bits_owed"] for guest in cluster.status()["guests"] if guest["name"] in names)
    return (f"offered {3 * capacity:.0f}/s, served {len(steady) / (OVERLOAD - SETTLING) / capacity:.0%} of the capacity at"
            f" p50 {quantile(steady, 0.5):.0f} p99 {quantile(steady, 0.99):.0f} ms"
            f" (p99 {quantile(during(0, SETTLING), 0.99):.0f} in the first {SETTLING} s), {report['counts']['refused']} refused;"
            f" usual again after {back}; p50 {quantile(usual, 0.5):.0f} p99 {quantile(usual, 0.99):.0f} ms before,"
            f" {quantile(after, 0.5):.0f} and {quantile(after, 0.99):.0f} after; at most {owed:.0f} bits owed"), is_usual(after)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenes", nargs="*", default=list(SCENES), metavar="SCENE", help=", ".join(SCENES))
    parser.add_argument("--timeline", action="store_true", help="print each second's replies too")
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[1:])
    missed = []
    for name in options.scenes:
        with contextlib.closing(Cluster(hosts=SCENES[name].hosts, gateways=1)) as cluster:
            confine(cluster, cores[:1], cluster.ids("h"))
            line, has_recovered = measure(cluster, SCENES[name], options.timeline)
        print(f"{name}: {line}", flush=True)
        missed += [] if has_recovered else [name]
    sys.exit(f"Not back to the usual latency: {', '.join(missed)}" if missed else 0)


if __name__ == "__main__":
    main()
