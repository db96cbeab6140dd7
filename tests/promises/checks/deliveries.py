"""What the guests were given, by their replies: which inputs, how often, in what order."""

import json
from collections import Counter
from itertools import pairwise

from ledger import Ledger

from .windows import claims


def one_order(record):
    for guest in record.running("payments", "probe", "diary"):
        deliveries = guest.deliveries()
        for (seq, first, _), (next_seq, second, _) in pairwise(deliveries):
            if seq == next_seq:
                yield "one-order", f"{guest.name}: seq {seq} is both {first} and {second}"
        latest = None
        for _, request, _ in deliveries:
            if latest and request.confirmed_at < latest.offered_at:
                yield "real-time-order", (f"{guest.name}: {request} was confirmed before "
                                          f"{latest} was sent, but delivered after it")
            if not latest or request.offered_at > latest.offered_at:
                latest = request


def replies_are_right(record):
    """Markers whose last request had no reply are left to `unanswered_inputs`."""
    for guest in record.running("payments"):
        ledger = Ledger(guest.env)
        unknown = {f"/balance/{request.marker}" for request in _unanswered(guest)}
        for seq, request, reply in guest.deliveries():
            expected = ledger.answer(seq, request)
            if expected != (reply.status, reply.body) and request.path not in unknown:
                yield "right-reply", f"{guest.name}: wanted {expected} for {request}"
                break  # What follows would be wrong as well.


def _unanswered(guest):
    return [request for request in guest.requests if not request.reply]


def _unseen_deliveries(deliveries):
    """How many seqs no client has seen."""
    return deliveries[-1][0] - len({seq for seq, _, _ in deliveries}) if deliveries else 0


def unanswered_inputs(record):
    """Reads the fate of each input without a reply from its marker. No other may be delivered."""
    for guest in record.running("payments"):
        deliveries = guest.deliveries()
        readings = {request.path: reply for _, request, reply in deliveries}
        answered = Counter(request.marker for _, request, _ in deliveries)
        explained = 0
        for request in _unanswered(guest):
            if request.marker is None:
                continue
            reading = readings.get(f"/balance/{request.marker}")
            if not reading:
                yield "answered", f"{guest.name}: marker {request.marker} could not be read"
                return
            lost = guest.env["BALANCE"] - json.loads(reading.body)["balance"]
            times = lost - answered[request.marker]
            explained += times
            if times == 0 and request.confirmed_at:
                yield "saved-is-delivered", f"{guest.name}: {request}"
            if times and not request.offered_at:
                yield "refused-is-not-delivered", f"{guest.name}: {request}"
            if times not in (0, 1):
                yield "at-most-once", f"{guest.name}: {times} times: {request}"
        if (unseen := _unseen_deliveries(deliveries)) != explained:
            yield "no-stray-delivery", f"{guest.name}: {unseen} unseen seqs, {explained} explained"


def probes_take_each_input_once(record):
    for guest in record.running("probe"):
        unseen = _unseen_deliveries(guest.deliveries())
        saved = [request for request in _unanswered(guest) if request.confirmed_at]
        # A 410 says nothing of an earlier copy, which may have been delivered and forgotten.
        possible = sum(bool(request.offered_at) for request in _unanswered(guest))
        if unseen < len(saved):
            yield "saved-is-delivered", (f"{guest.name}: {len(saved)} inputs got 202 and no reply, "
                                         f"but {unseen} seqs are unseen. One is {saved[0]}")
        if unseen > possible:
            yield "no-stray-delivery", f"{guest.name}: {unseen} unseen seqs, {possible} possible"


def flipped_logs_change_no_payment(record):
    for window, guest, _ in claims(record, "flips"):
        balances = [json.loads(reply.body).get("balance") for _, _, reply in guest.deliveries()]
        if not window["copies"] or balances[-1:] != [guest.env["BALANCE"] - 100]:
            yield "log-is-verified", f"{window['copies']} copies were flipped: {guest.requests}"


def clocks_go_forward(record):
    for guest in record.running("probe", "diary"):
        for (_, _, earlier), (_, _, later) in pairwise(guest.deliveries()):
            if json.loads(later.body)["now_ns"] < json.loads(earlier.body)["now_ns"]:
                yield "clock-goes-forward", f"{guest.name}: {earlier.body}, then {later.body}"


CHECKS = [one_order, replies_are_right, unanswered_inputs, probes_take_each_input_once,
          flipped_logs_change_no_payment, clocks_go_forward]
