"""What the issuer saw of the checkout guests' calls, beside what their clients were told."""

import json
import re
from bisect import bisect_left
from collections import defaultdict
from itertools import pairwise
from math import inf

from record import Guest, Record, Request

GUESTS_OWN_KEY = re.compile(r'"[0-9a-f]{32}"')  # As guests/checkout makes them.
STATUS_AGE = 1.5


def _calls(record):
    calls = defaultdict(list)
    for call in record.events["call"]:
        calls[call["card"]].append(call)
    return calls


def _charges(guest):
    return [(request, json.loads(request.body)) for request in guest.requests
            if request.path == "/charge" and request.reply]


def _retries(guest):
    return guest.env.get("ATTEMPTS", 1) > 1


def each_call_has_one_key(record):
    calls = _calls(record)
    keys = [{call["key"] for call in copies} for copies in calls.values()]
    if any(len(each) > 1 for each in keys) or len(set().union(*keys)) < len(keys):
        yield "one-key-a-call", "the issuer saw a charge with two keys, or a key on two charges"
    for guest in filter(_retries, record.running("checkout")):
        for _, charge in _charges(guest):
            for call in calls[charge["card"]]:
                if not GUESTS_OWN_KEY.fullmatch(call["key"]):
                    yield "guests-own-key", f"{guest.name}: {call}"


def _epochs(record, guest):
    return [(status["time"], view["epoch"]) for status in record.events["status"]
            for view in status["guests"] if view["name"] == guest.name]


def _new_epochs(epochs, request):
    """How many began around the time that it was open, and whether the samples reach past that."""
    first = max(bisect_left(epochs, (request.made,)) - 1, 0)
    last = bisect_left(epochs, (request.reply.ended + STATUS_AGE,))
    seen = [epoch for _, epoch in epochs[first:last + 1]]
    return max(seen, default=0) - min(seen, default=0), last < len(epochs)


def _repeat_came_first(record, guest, request, copies):
    """A new gateway's repeat was the first that the issuer saw, so its answer was no replay."""
    new_epochs, _ = _new_epochs(_epochs(record, guest), request)
    held_up = gateway_was_held_up(record, guest, request)
    # A planned move, and SIGTERM, repeat nothing.
    if not (copies and new_epochs and (held_up or _overlaps(record, "gateway_lost", request))):
        return False
    # Nobody read the answer to a copy whose sender had hung up. Any later answer was a replay, which
    # only a gateway that had been replaced may have had.
    replays = sum(not call["hung_up"] for call in copies[1:])
    return not copies[0]["hung_up"] and replays <= (new_epochs if held_up else 0)


def each_call_has_one_result(record):
    """The issuer answers in the end and the guests wait a minute, so a 502 is Tercet's making.

    Only a refusal of a repeat that is not marked as a replay leaves the outcome unknown, or a lost
    gateway where the call may not be repeated.
    """
    calls = _calls(record)
    for guest in record.running("checkout"):
        approved = 0
        for request, charge in _charges(guest):
            verdict = 402 if charge["amount"] % 2 else 200
            if request.reply.status == 502:
                has_no_witness = (
                    verdict == 402 and _repeat_came_first(record, guest, request, calls[charge["card"]])
                    if guest.may_repeat_calls else
                    _overlaps(record, "gateway_lost", request) or _left_a_starved_gateway(record, guest, request))
                is_unknown = (has_no_witness and not _retries(guest)
                              and json.loads(request.reply.body).get("issuer_status") == 0)
                if not is_unknown:
                    yield "no-invented-failure", f"{guest.name}: {request}"
                continue
            approved += charge["amount"] * (verdict == 200)
            if request.reply.status != verdict or not calls[charge["card"]]:
                yield "call-result-once", f"not what the issuer said: {request}"
        last = guest.requests[-1]
        if last.path != "/approved" or not last.reply:
            yield "answered", f"{guest.name}: its sum could not be read"
        elif json.loads(last.reply.body)["approved"] != approved:
            yield "call-result-once", f"clients saw {approved}, the guest {last.reply.body}"


def _overlaps(record, claim, request):
    return any(window["start"] < request.reply.ended and request.made < window["end"]
               for window in record.windows(claim))


def _left_a_starved_gateway(record: Record, guest: Guest, request: Request) -> bool:
    """While the request was open, the machine kept the guest's gateway from running, and the guest left it."""
    stalls = [each for each in record.events["starved"]
              if each["start"] < request.reply.ended and request.made < each["end"] + STATUS_AGE]
    views = ((status["time"], view) for status in record.events["status"]
             for view in status["guests"] if view["name"] == guest.name)
    return bool(stalls) and any(
        before["gateway"] == stall["gateway"] and then < stall["end"] + STATUS_AGE and stall["start"] < now
        for (then, before), (now, after) in pairwise(views) if after["epoch"] > before["epoch"] for stall in stalls)


def gateway_was_held_up(record: Record, guest: Guest, request: Request) -> bool:
    """Then it may have been replaced without knowing, and may send its copy late (G2)."""
    return _overlaps(record, "gateway_held_up", request) or _left_a_starved_gateway(record, guest, request)


def _restored_at(record, guest):
    """From then on, a call for one of its charges is its copy's."""
    return min((each["start"] for each in record.windows("restores") if guest.name in each["guests"]),
               default=inf)


def no_restore_charges_twice(record):
    """A fork sends no call for its original's charges, since its tenant answers them all."""
    calls = _calls(record)
    for guest in (each for each in record.running("checkout") if each.copies):
        restored = _restored_at(record, guest)
        again = [copies for _, charge in _charges(guest) for copies in [calls[charge["card"]]]
                 if any(call["time"] > restored for call in copies)]
        if not any(each["reviewed"] for each in record.windows("restores") if guest.name in each["guests"]):
            yield "no-second-charge", f"{guest.name}: its copy did no unfinished work"
        for copies in again:
            yield "no-second-charge", f"{guest.name}: {copies}"


def no_call_is_sent_again(record):
    """A reply shows that the result was logged. Until then, each epoch may send one copy."""
    calls = _calls(record)
    for guest in record.running("checkout"):
        restored = _restored_at(record, guest)
        epochs = _epochs(record, guest)
        for request, charge in _charges(guest):
            copies = [call for call in calls[charge["card"]] if call["time"] < restored]
            if len(copies) > 1 and not (guest.may_repeat_calls or _retries(guest)):
                yield "sent-at-most-once", f"{guest.name}: {copies}"
            late = sum(call["time"] > request.reply.ended for call in copies)
            if len(copies) > 1 and late > gateway_was_held_up(record, guest, request):
                yield "not-sent-again", f"{guest.name}: {copies} for {request}"
            new_epochs, is_sampled = _new_epochs(epochs, request)
            if not _retries(guest) and is_sampled and len(copies) > 1 + new_epochs:
                yield "one-copy-an-epoch", f"{guest.name}, {new_epochs} new epochs: {copies}"


CHECKS = [each_call_has_one_key, each_call_has_one_result, no_call_is_sent_again,
          no_restore_charges_twice]
