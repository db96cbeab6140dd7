"""Promises that hold over a stretch of time, which the episodes mark with a claim."""

import json
from bisect import bisect_left, bisect_right
from statistics import quantiles

LONGEST_PAUSE = 2.0
LONGEST_REBUILD = 10.0
TICK_MS = 2  # The finest step by which a delivery can move.


def _label(window):
    return f"{window['episode']} at {window['start']:.3f}, load average {window['load']:.0f}"


def _claims(record, claim):
    """Each window and guest, with the requests that were made in the window."""
    for window in record.windows(claim):
        for guest in (record.guests[name] for name in window["guests"] if name in record.guests):
            first = bisect_left(guest.requests, window["start"], key=lambda each: each.made)
            last = bisect_right(guest.requests, window["end"], key=lambda each: each.made)
            yield window, guest, guest.requests[first:last]


def _answered_within(window, requests, is_wanted):
    return [exchange for request in requests if not request.must_get
            for exchange in request.exchanges
            if is_wanted(exchange) and exchange.ended < window["end"]]


def replicas_down(record):
    for window, guest, requests in _claims(record, "delivers_nothing"):
        if replies := _answered_within(window, requests, lambda each: each.is_reply):
            yield "never-from-two", f"{guest.name}, {_label(window)}: {replies[0]}"
    for window, guest, requests in _claims(record, "saves_nothing"):
        if confirmed := _answered_within(window, requests, lambda each: each.confirms):
            yield "never-on-one", f"{guest.name}, {_label(window)}: {confirmed[0]}"
    for window, guest, requests in _claims(record, "saves"):
        if not _answered_within(window, requests, lambda each: each.status == 202):
            yield "saves-on-two", f"{guest.name}, {_label(window)}: no 202"
    for window in record.windows("replies"):
        if not window["replied"]:
            yield "outputs-continue", _label(window)
    for window, guest, requests in _claims(record, "serves"):
        late = [request for request in requests if request.made > window["start"] + 1]
        if not _answered_within(window, late, lambda each: each.is_reply):
            yield "keeps-serving", f"{guest.name}, {_label(window)}: no reply"


def pauses(record):
    """(seconds, where): the longest that each guest answered nothing, though it was asked."""
    for claim in ("short_pause", "serves"):
        for window, guest, requests in _claims(record, claim):
            asked = [request.made for request in requests]
            replies = sorted(request.reply.ended for request in requests if request.reply)
            longest, previous = 0, window["start"]
            for reply in [*(each for each in replies if each < window["end"]), window["end"]]:
                if (waiting := bisect_left(asked, previous)) < len(asked):
                    longest = max(longest, reply - asked[waiting])
                previous = reply
            yield longest, f"{guest.name}, {_label(window)}"


def pauses_are_short(record):
    for seconds, where in pauses(record):
        if seconds > LONGEST_PAUSE:
            yield "short-pause", f"{seconds:.2f} s: {where}"


def cluster_mends(record):
    for window in record.windows("recovers"):
        if not window.get("recovered"):
            yield "recovers", _label(window)
    for window in record.windows("rebuilt"):
        if not window["rebuilt"]:
            yield "rebuilt", f"{window['guests']}, {_label(window)}"
        elif (seconds := window["end"] - window["start"]) > LONGEST_REBUILD:
            yield "rebuilt-in-time", f"{seconds:.1f} s: {window['guests']}, {_label(window)}"


def shifts(record):
    """(ms, where): how far the quartiles of a probe's clock, less the time of sending, moved."""
    for window, guest, requests in _claims(record, "unshifted"):
        quiet, slowed = [], []
        for request in requests:
            if request.reply and not request.reply.replayed:
                offset = json.loads(request.reply.body)["now_ns"] / 1e6 - request.reply.sent * 1e3
                (quiet if request.reply.sent < window["slowed"] else slowed).append(offset)
        where = f"{guest.name}, {_label(window)}"
        if min(len(quiet), len(slowed)) < 20:
            yield float("inf"), where
        else:
            yield max(abs(a - b) for a, b in zip(quantiles(quiet), quantiles(slowed))), where


def one_slow_host_shifts_nothing(record):
    for milliseconds, where in shifts(record):
        if milliseconds > TICK_MS / 2:
            yield "unshifted", f"by {milliseconds:.2f} ms: {where}"


CHECKS = [replicas_down, pauses_are_short, cluster_mends, one_slow_host_shifts_nothing]
