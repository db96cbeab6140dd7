"""The tail of a run's latency, from the files of `tercet bench --reply-times`."""

import collections
import csv
import itertools
import math
import pathlib
from collections.abc import Iterable, Mapping, Sequence

EXCUSED_SECONDS = 2


def read(files: Iterable[pathlib.Path],
         excused: Mapping[str, Sequence[float]]) -> dict[str, list[float]]:
    """Each guest's latencies in ms, sorted.

    `excused` has the Unix times at which a guest lost a host. The requests that were open then are
    left out, and so are those of the next EXCUSED_SECONDS."""
    by_guest = collections.defaultdict(list)
    for file in files:
        with file.open() as lines:
            for guest, due, took in itertools.islice(csv.reader(lines), 1, None):
                latency = float(took)
                if not any(-latency / 1000 <= float(due) - loss < EXCUSED_SECONDS
                           for loss in excused.get(guest, ())):
                    by_guest[guest].append(latency)
    return {guest: sorted(latencies) for guest, latencies in by_guest.items()}


def quantile(ordered: Sequence[float], fraction: float) -> float:
    return ordered[math.ceil(fraction * len(ordered)) - 1]


def describe(files: Iterable[pathlib.Path], excused: Mapping[str, Sequence[float]]) -> str:
    by_guest = read(files, excused)
    whole = sorted(itertools.chain.from_iterable(by_guest.values()))
    own = {guest: quantile(latencies, 0.99) for guest, latencies in by_guest.items()}
    worst = max(own, key=lambda guest: own[guest])
    return (f"p50 {quantile(whole, 0.5):.1f} p99 {quantile(whole, 0.99):.1f}"
            f" p99.9 {quantile(whole, 0.999):.1f} ms; a guest's own p99: median"
            f" {quantile(sorted(own.values()), 0.5):.1f}, worst {own[worst]:.1f} ms"
            f" ({worst}, {len(by_guest[worst])} replies)")
