"""Stalls a running cluster as a hypervisor would, and says what wait the stalls leave behind."""

import concurrent.futures
import pathlib
import statistics
import subprocess
import time
from collections.abc import Callable, Iterable, Sequence
from typing import Any

STALL = pathlib.Path(__file__).resolve().parents[2] / "tools" / "stall"
LONGEST_MS, SHARE_OF_TIME = 300, 1 / 3
WATCHED_SECONDS = 12  # After the stalls.

# These are in docs/schedule.md.
WAITS_MS = (0, 8, 16, 32, 64, 128, 256, 512, 768, 1024, 1280, 1536, 1792, 2048)
FREE_BITS, SECONDS_FOR_A_BIT, SECONDS_FOR_A_SLIP = 32, 80, 20

Guest = dict[str, Any]
Status = Callable[[], dict[str, Any]]


def median_and_worst(figures: Iterable[float]) -> str:
    listed = list(figures)
    return f"{statistics.median(listed):.0f} (worst {max(listed):.0f})"


def seconds_of_debt(guest: Guest) -> float:
    """For how long its debts will yet delay its replies, if it has no further slip."""
    for_bits = (guest["bits_owed"] - FREE_BITS) * SECONDS_FOR_A_BIT if guest["least_rung"] else 0
    return max(0, for_bits, guest["debt_s"] - guest["slip_budget"] * SECONDS_FOR_A_SLIP)


def describe(at_the_end: Sequence[Guest], later: Sequence[Guest], last_waits: dict[str, float]) -> str:
    if not at_the_end or not later:
        return "no guest outlasted the stalls"
    lasted = [WATCHED_SECONDS + seconds_of_debt(guest) if seconds_of_debt(guest) else last_waits.get(guest["name"], 0)
              for guest in later]
    return (f"as the stalls ended, the median guest owed {median_and_worst(each['bits_owed'] for each in at_the_end)} bits"
            f" and waited {median_and_worst(WAITS_MS[each['rung']] for each in at_the_end)} ms;"
            f" its wait then lasted {median_and_worst(lasted)} s;"
            f" {sum(seconds_of_debt(guest) > 0 for guest in later)} of {len(later)} guests still waited for a debt"
            f" after {WATCHED_SECONDS} s; {sum(guest['refused'] for guest in later)} refusals")


def stall_and_watch(pids: Iterable[int], seconds: int, status: Status) -> str:
    subprocess.run([STALL, f"--share={SHARE_OF_TIME}", *(f"--also={pid}" for pid in pids), str(LONGEST_MS),
                    "sleep", str(seconds)], check=True)
    ended = time.monotonic()
    last_waits: dict[str, float] = {}
    at_the_end = guests = status()["guests"]
    while (passed := time.monotonic() - ended) < WATCHED_SECONDS:
        last_waits |= {guest["name"]: passed for guest in guests if guest["rung"]}
        time.sleep(1)
        guests = status()["guests"]
    return describe(at_the_end, guests, last_waits)


def begin(pids: Iterable[int], seconds: int, status: Status) -> concurrent.futures.Future[str]:
    """A wait that outlasts WATCHED_SECONDS is worked out from the guest's debts."""
    return concurrent.futures.ThreadPoolExecutor(1).submit(stall_and_watch, pids, seconds, status)
