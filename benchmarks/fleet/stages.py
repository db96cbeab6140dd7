"""Splits requests' time into stages, from the nodes' traces. `fleet_stages` must be on the PATH."""

import collections
import csv
import pathlib
import statistics
import subprocess
import tempfile
import time
from typing import Any

from measuring import ask, sleep_until

TRACED_SECONDS = 4
FIRST_STAGE = 3  # The columns before it are the guest, its gateway and its second host.


def total(row: list[str]) -> float:
    return sum(map(float, row[FIRST_STAGE:]))


def describe(names: list[str], rows: list[list[str]]) -> dict[str, Any]:
    """Means, so that the stages add up, and the nodes that had most of these requests."""
    guests, gateways, hosts, *stages = zip(*rows)
    return {"ms": {name: round(statistics.fmean(map(float, column)), 2)
                   for name, column in zip(names[FIRST_STAGE:], stages)},
            "requests": len(rows), "guests": len(set(guests)),
            "gateways": dict(collections.Counter(gateways).most_common(3)),
            "hosts": dict(collections.Counter(hosts).most_common(3))}


def trace_stages(moment: float, one_in: int) -> dict[str, Any]:
    sleep_until(moment)
    ask("audit", "--start", f"--one-in={one_in}", check=False)
    time.sleep(TRACED_SECONDS)
    with tempfile.TemporaryDirectory() as folder:
        audit = ask("audit", "--save", folder, check=False)
        text = subprocess.check_output(["fleet_stages", *pathlib.Path(folder).iterdir()], text=True)
    names, *rows = csv.reader(text.splitlines())
    rows.sort(key=total)
    hundredth = len(rows) // 100
    if not hundredth:
        return {"audit": audit}
    return {"audit": audit, "typical": describe(names, rows[45 * hundredth:55 * hundredth]),
            "slowest": describe(names, rows[-hundredth:])}
