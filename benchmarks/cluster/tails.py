"""The tail of a run's latency, from the files of `tercet bench --reply-times`."""

import collections
import csv
import itertools
import math
import pathlib
from collections.abc import Iterable, Iterator, Mapping, Sequence

EXCUSED_SECONDS = 2


def read(files: Iterable[pathlib.Path],
         excused: Mapping[str, Sequence[float]]) -> Iterator[tuple[str, float, float]]:
    """Each reply's guest, the Unix time at which its request was due, and its latency in ms.

    `excused` has the Unix times at which a guest lost a host. The requests that were open then are
    left out, and so are those of the next EXCUSED_SECONDS."""
    for file in files:
        with file.open() as lines:
            for guest, due, took in itertools.islice(csv.reader(lines), 1, None):
                latency = float(took)
                if not any(-latency / 1000 <= float(due) - loss < EXCUSED_SECONDS
                           for loss in excused.get(guest, ())):
                    yield guest, float(due), latency


def quantile(latencies: Iterable[float], fraction: float) -> float:
    ordered = sorted(latencies)
    return ordered[math.ceil(fraction * len(ordered)) - 1]


def describe(files: Iterable[pathlib.Path], excused: Mapping[str, Sequence[float]], start: float,
             period: float) -> str:
    """If the run is longer than `period` seconds, it gives each period's p99 too."""
    by_guest: dict[str, list[float]] = collections.defaultdict(list)
    by_period: dict[int, list[float]] = collections.defaultdict(list)
    for guest, due, latency in read(files, excused):
        by_guest[guest].append(latency)
        by_period[max(0, int((due - start - 0.1) / period))].append(latency)
    whole = sorted(itertools.chain.from_iterable(by_guest.values()))
    own = {guest: quantile(latencies, 0.99) for guest, latencies in by_guest.items()}
    worst = max(own, key=lambda guest: own[guest])
    periods = " ".join(f"{quantile(by_period[number], 0.99):.1f}" for number in sorted(by_period))
    return (f"p50 {quantile(whole, 0.5):.1f} p99 {quantile(whole, 0.99):.1f}"
            f" p99.9 {quantile(whole, 0.999):.1f} ms; a guest's own p99: median"
            f" {quantile(own.values(), 0.5):.1f}, worst {own[worst]:.1f} ms"
            f" ({worst}, {len(by_guest[worst])} replies)"
            + (f"; in each {period:g} s: {periods} ms" if len(by_period) > 1 else ""))
