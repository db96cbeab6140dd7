"""What can be seen from outside of docs/schedule.md: when replies leave, and the ladder."""

import cmath
from collections import defaultdict
from itertools import pairwise
from math import inf, tau

from .windows import LARGEST_SHIFT_MS, claims, first_replies_by_way, label

DEADLINE = 0.010
TICK_MS = 8
HICCUPS_RUNG = 4
STATUS_AGE = 1.5  # A status may be so many seconds old.


def _scheduled(record):
    return [guest for guest in record.guests.values() if guest.release == "scheduled"]


def serving_views(record):
    """By name, (time, view) for each status in which a guest was serving."""
    views = defaultdict(list)
    for status in record.events["status"]:
        for view in status["guests"]:
            if view["state"] == "serving":
                views[view["name"]].append((status["time"], view))
    return views


def _first_answers(guest):
    """(request, seconds to its first 202 or reply from the earliest that its step can begin)."""
    return [(request, request.confirmed_at - request.offered_at
             + (0 if request.can_be_dated else TICK_MS / 1000))
            for request in guest.requests if request.confirmed_at]


def nothing_leaves_early(record):
    """An input's step begins after it was sent, so no answer can come within a deadline of that."""
    for guest in _scheduled(record):
        for request, seconds in _first_answers(guest):
            if seconds < DEADLINE:
                yield "not-before-deadline", f"{guest.name}: {seconds * 1e3:.2f} ms: {request}"


def each_rung_doubles_the_deadline(record):
    """A guest comes down a rung in each refill, so a status also tells of the moments around it."""
    views = serving_views(record)
    for window, guest, _ in claims(record, "climbs"):
        for request, seconds in _first_answers(guest):
            rung = max((view["rung"] - 1 - int((request.confirmed_at - time + STATUS_AGE)
                                               / guest.slip_refill)
                        for time, view in views[guest.name] if time < request.made), default=0)
            if seconds < DEADLINE * 2**max(rung, 0):
                yield "rung-delays", (f"{guest.name}, {label(window)}: {seconds * 1e3:.0f} ms "
                                      f"on rung {rung}: {request}")


def _highest_rung_after(guest, slips):
    """If all were hiccups, and none had been paid off. The status leaves out the guest's start."""
    owed = slips + 1 if guest.release == "scheduled" else 0
    return max(owed - guest.slip_burst, min(owed - guest.slip_burst // 8, HICCUPS_RUNG), 0)


def the_ladder_is_kept(record):
    views = serving_views(record)
    # A new epoch after a blackout goes by the calendars, and an old etcd has older epochs.
    leaps = [(each["start"], each["end"]) for each in record.windows("calendar_is_wrong")]
    for guest in record.guests.values():
        for time, view in views[guest.name]:
            if view["rung"] > _highest_rung_after(guest, view["slips"]):
                yield "rung-needs-slips", f"{guest.name} at {time:.3f}: {view}"
        for (then, before), (now, after) in pairwise(views[guest.name]):
            most = 1 + (now - then + STATUS_AGE) / guest.slip_refill
            if before["rung"] - after["rung"] > most and \
                    not any(start < now and then < end for start, end in leaps):
                yield "no-hurried-descent", (f"{guest.name} at {now:.3f}: from rung "
                                             f"{before['rung']} to {after['rung']}")
    for window in record.windows("climbs"):
        if not window["climbed"]:
            yield "slips-climb", label(window)
        if not window["descended"]:
            yield "comes-down", label(window)


def worst_standings(record):
    """For each lasting guest under load, its highest rung and the fewest slips that it had left."""
    views = serving_views(record)
    for guest in _scheduled(record):
        if guest.rate and "-" not in guest.name and views[guest.name]:
            rung = max(view["rung"] for _, view in views[guest.name])
            left = min(view["slips_left"] for _, view in views[guest.name])
            yield f"{guest.name} {rung} ({left})"


def release_shifts(record):
    """(ms, where): how far a slow host moved the mean place in the tick at which replies come.

    Slips and rungs are whole ticks, so they do not move it.
    """
    for window, guest, requests in claims(record, "unshifted"):
        for way, replies in first_replies_by_way(requests):
            places = {True: 0, False: 0}
            for reply in replies:
                turns = reply.ended * 1e3 / TICK_MS
                places[reply.sent < window["slowed"]] += cmath.exp(1j * tau * turns)
            moved = abs(cmath.phase(places[False] / places[True])) if all(places.values()) else inf
            yield moved / tau * TICK_MS, f"{guest.name}, {way}, {label(window)}"


def one_slow_host_moves_no_release(record):
    for milliseconds, where in release_shifts(record):
        if milliseconds > LARGEST_SHIFT_MS:
            yield "release-unshifted", f"by {milliseconds:.2f} ms: {where}"


CHECKS = [nothing_leaves_early, each_rung_doubles_the_deadline, the_ladder_is_kept,
          one_slow_host_moves_no_release]
