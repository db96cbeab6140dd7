"""Promises that hold over a stretch of time, which the episodes mark with a claim."""

import json
from bisect import bisect_left, bisect_right
from math import inf
from statistics import median, quantiles

LONGEST_PAUSE = 2.0
LONGEST_REBUILD = 10.0
LONGEST_LEARNER = 4.0
LONGEST_REPAIR_DELAY = 0.6  # Four calls, each made of the next member after 150 ms.
LARGEST_SHIFT_MS = 1  # An eighth of a tick, which is the finest step by which a delivery can move.
GRACE_MS = 25
SHARE_OF_DELAY = 25 / 80  # Of two hosts' delay, at least so much must show in the median.


def label(window):
    return f"{window['episode']} at {window['start']:.3f}, load average {window['load']:.0f}"


def claims(record, claim):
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
    for claim, rule in (("delivers_nothing", "never-from-two"), ("stops_at_once", "stops-at-once")):
        for window, guest, requests in claims(record, claim):
            if replies := _answered_within(window, requests, lambda each: each.is_reply):
                yield rule, f"{guest.name}, {label(window)}: {replies[0]}"
    for window, guest, requests in claims(record, "saves_nothing"):
        if confirmed := _answered_within(window, requests, lambda each: each.confirms):
            yield "never-on-one", f"{guest.name}, {label(window)}: {confirmed[0]}"
    for window, guest, requests in claims(record, "saves"):
        saved = _answered_within(window, requests, lambda each: each.status == 202)
        if not saved:
            yield "saves-on-two", f"{guest.name}, {label(window)}: no 202"
        elif (late := min(each.ended for each in saved) - window.get("due", inf)) > 0:
            yield "short-pause", f"{guest.name}, {label(window)}: its first 202 was {late:.2f} s late"
    for window in record.windows("replies"):
        if not window["replied"]:
            yield "outputs-continue", label(window)
    for window, guest, requests in claims(record, "serves"):
        late = [request for request in requests if request.made > window["start"] + 1]
        if not _answered_within(window, late, lambda each: each.is_reply):
            yield "keeps-serving", f"{guest.name}, {label(window)}: no reply"


def confirmations_wait_for_syncs(record):
    for window, guest, requests in claims(record, "waits_for_syncs"):
        for request in requests:
            soonest = min(request.made + window["sync_seconds"], window["end"])
            if request.confirmed_at and request.confirmed_at < soonest:
                yield "synced-first", f"{guest.name}, {label(window)}: {request}"


def _was_shed(window, request):
    """Clients also repeat what was answered long ago, and such a repeat may meet a later fault."""
    until = max(window["end"], request.reply.ended) if request.reply else inf
    return any(each.problem and each.status == 503 and each.sent <= until
               for each in request.exchanges)


def overload_is_shed(record):
    for claim, rule, is_refused in (("shed", "sheds", True), ("spared", "spares-the-quiet", False)):
        for window, guest, requests in claims(record, claim):
            refused = sum(_was_shed(window, request) for request in requests)
            if bool(refused) != is_refused:
                yield rule, f"{guest.name}, {label(window)}: {refused} of {len(requests)} got 503"


def longest_pause(window, requests):
    """For how long the guest answered nothing, though it was asked."""
    asked = [request.made for request in requests]
    replies = sorted(request.reply.ended for request in requests if request.reply)
    longest, previous = 0, window["start"]
    for reply in [*(each for each in replies if each < window["end"]), window["end"]]:
        if (waiting := bisect_left(asked, previous)) < len(asked):
            longest = max(longest, reply - asked[waiting])
        previous = reply
    return longest


def pauses(record):
    """(seconds, where): each guest's longest, wherever it must be short, less any rung's wait."""
    for claim in ("short_pause", "serves"):
        for window, guest, requests in claims(record, claim):
            yield (longest_pause(window, requests) - window.get("rung_wait", 0),
                   f"{guest.name}, {label(window)}")


def pauses_are_short(record):
    for seconds, where in pauses(record):
        if seconds > LONGEST_PAUSE:
            yield "short-pause", f"{seconds:.2f} s: {where}"


def repair_delays(record):
    """(seconds, where): a pause while a follower in etcd is frozen, less the last one without."""
    usual = 0
    for window, guest, requests in claims(record, "repairs"):
        pause = longest_pause(window, requests)
        if window["frozen"]:
            yield pause - usual, f"{guest.name}, {window['frozen']} frozen, {label(window)}"
        else:
            usual = pause


def frozen_members_delay_no_repair(record):
    for seconds, where in repair_delays(record):
        if seconds > LONGEST_REPAIR_DELAY:
            yield "repair-not-delayed", f"by {seconds:.2f} s: {where}"


def cluster_mends(record):
    for window in record.windows("recovers"):
        if not window.get("recovered"):
            yield "recovers", label(window)
    for window in record.windows("rebuilt"):
        if not window["rebuilt"]:
            yield "rebuilt", f"{window['guests']}, {label(window)}"
        elif (seconds := window["end"] - window["start"]) > LONGEST_REBUILD:
            yield "rebuilt-in-time", f"{seconds:.1f} s: {window['guests']}, {label(window)}"
    for window in record.windows("gives_up"):
        if (seconds := window["end"] - window["start"]) > LONGEST_LEARNER:
            yield "learner-given-up", f"{seconds:.1f} s: {window['guests']}, {label(window)}"


def first_replies_by_way(requests):
    """A hop adds its allowance to the times, so those that took one are compared among themselves."""
    replies = [each.reply for each in requests if each.reply and not each.reply.replayed]
    yield "direct", [each for each in replies if not each.passed_to]
    yield "passed on", [each for each in replies if each.passed_to]


def _within_the_stall(window, requests):
    """The quiet requests, and those of the first stall that no offer covered.

    That stall is one slip, and ends on a rung whose grace covers any more stalls like it. All the
    requests are judged if this would leave none.
    """
    slowed = [each for each in requests if each.reply and each.reply.sent >= window["slowed"]]
    start = min((each.reply.sent for each in slowed), default=0) + window["offered"]
    stalled = [each for each in slowed
               if start < each.reply.sent < window["slowed"] + window["stall"]]
    return [each for each in requests
            if each.reply and each.reply.sent < window["slowed"]] + (stalled or slowed)


def _offsets(record, claim):
    """A probe's clock less the time of sending, in ms, before and after hosts were slowed.

    A new gateway sets the clock anew. So the quiet time begins again if the guest moves before any
    host is slowed. A move after that counts against the system like any other shift.
    """
    for window, guest, requests in claims(record, claim):
        if "stall" in window:
            requests = _within_the_stall(window, requests)
        for way, replies in first_replies_by_way(requests):
            quiet, slowed, owner = [], [], None
            for reply in sorted(replies, key=lambda each: each.sent):
                if reply.ended < window["slowed"] and reply.owner != owner:
                    quiet, owner = [], reply.owner
                offset = json.loads(reply.body)["now_ns"] / 1e6 - reply.sent * 1e3
                (quiet if reply.sent < window["slowed"] else slowed).append(offset)
            yield window, quiet, slowed, f"{guest.name}, {way}, {label(window)}"


def shifts(record):
    """(ms, where): how far the offsets' quartiles moved."""
    for _, quiet, slowed, where in _offsets(record, "unshifted"):
        if min(len(quiet), len(slowed)) < max(20, len(slowed) / 4):
            yield inf, where
        else:
            yield max(abs(a - b) for a, b in zip(quantiles(quiet), quantiles(slowed))), where


def one_slow_host_shifts_nothing(record):
    for milliseconds, where in shifts(record):
        if milliseconds > LARGEST_SHIFT_MS:
            yield "unshifted", f"by {milliseconds:.2f} ms: {where}"


def two_slow_hosts_move_the_median(record):
    """Against the least offset before, since a busy machine can only add to an offset."""
    for window, quiet, slowed, where in _offsets(record, "shifted"):
        least = max(GRACE_MS, SHARE_OF_DELAY * window.get("delay_ms", 0))
        if quiet and slowed and (moved := median(slowed) - min(quiet)) < least:
            yield "two-move-the-median", f"by only {moved:.2f} ms of {least:.1f}: {where}"
    for window in record.windows("counted"):
        if not window["counted"]:
            yield "late-medians-count", label(window)


CHECKS = [replicas_down, confirmations_wait_for_syncs, overload_is_shed, pauses_are_short,
          frozen_members_delay_no_repair, cluster_mends, one_slow_host_shifts_nothing,
          two_slow_hosts_move_the_median]
