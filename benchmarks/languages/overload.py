#!/usr/bin/env python3
"""Offers each ledger half of what its clock allows, then twice that allowance, and at once half again.

    make language-guests && benchmarks/languages/overload.py [LEDGER...] [--seconds 15]

It fails unless each keeps 80% of what its clock allows, and refuses under 1% in the 3 s after the load falls.
"""

import argparse
import contextlib
import sys

from run import LEDGERS, NODES_BUILD, OTHERS, OVERLOAD, Cluster, offer


def measure(cluster: Cluster, name: str, seconds: int) -> bool:
    ledger = (LEDGERS | OTHERS)[name]
    cluster.run("deploy", "ledger", NODES_BUILD / f"{ledger.module}.wasm", *ledger.flags, "--rate-limit=100000")
    # With no work of its own, the ledger in C would fill its gateway first.
    flags = [*OVERLOAD, *(["--work=100000"] if name == "c" else [])]
    offer(cluster, 300, 3, "--warmup=0s", *flags)
    usage = cluster.report("usage", "ledger")
    second = usage["seconds"][-2]
    capacity = usage["mips"] * 1e6 * second["answers"] / second["instructions"]
    before, during, after = (offer(cluster, times * capacity, span, f"--warmup={warm_up}s", *flags)
                             for times, span, warm_up in ((0.5, 3, 1), (2, seconds, 3), (0.5, 3, 0)))
    share, refused = during["replies_per_second"] / capacity, after["counts"]["refused"]
    print(f"{name}: of {capacity:.0f}/s it keeps {share:.0%}, p50 {during['p50_ms']:.0f} p99 {during['p99_ms']:.0f} ms;"
          f" then {refused} refused, p50 {after['p50_ms']:.0f} ms, as against {before['p50_ms']:.0f}", flush=True)
    return share >= 0.8 and refused <= after["counts"]["replies"] / 100


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("ledgers", nargs="*", default=["c", "rust", "sqlite", "go", "js", "hono"])
    parser.add_argument("--seconds", type=int, default=15)
    options = parser.parse_args()
    missed = []
    for name in options.ledgers:
        with contextlib.closing(Cluster(hosts=3, gateways=1)) as cluster:
            if not measure(cluster, name, options.seconds):
                slips = ", ".join(f"{each['slips']} {each['kind']}" for each in cluster.guest("ledger")["slips_by_kind"])
                missed.append(f"{name} ({slips})")
    sys.exit(f"Missed: {', '.join(missed)}" if missed else 0)


if __name__ == "__main__":
    main()
