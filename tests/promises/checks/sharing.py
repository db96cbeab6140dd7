"""Which gateway serves a guest, and how well, beside the others there."""

from math import inf

from faults import is_filled

from .windows import claims, label

LONGEST_QUIET_WAIT = 0.3  # A queue that is longer counts as a flood's (network.md).
LEAST_JUDGED = 0.5  # Of the tries. In a storm, 78 to 95% were seen to find a connection open.


def _exchanges(window, requests):
    return [exchange for request in requests for exchange in request.exchanges
            if exchange.sent < window["end"]]


def pinned_guests_keep_their_gateway(record):
    """Only a guest's own gateway gives its replies. The others pass them on, and name it."""
    for claim, rule in (("stays", "pinned-stays"), ("is_back", "pinned-returns")):
        for window, guest, requests in claims(record, claim):
            ports = {each.owner for each in _exchanges(window, requests) if each.is_reply}
            if ports != {window["port"]}:
                yield rule, f"{guest.name}, {label(window)}: from {ports}, not {window['port']}"


def gateways_are_filled(record):
    for window in record.windows("fills"):
        if not any(is_filled(status, window["gateway"], window["guests"])
                   for status in record.events["status"]
                   if window["start"] <= status["time"] <= window["end"]):
            yield "filled-up", f"{window['gateway']}, {label(window)}"


def _nine_in_ten_within(tries):
    waits = sorted(each.ended - each.sent if each.confirms or each.status == 422 else inf
                   for each in tries)
    return waits[len(waits) * 9 // 10] if waits else inf


def quiet_waits(record):
    """(seconds, where): within which nine in ten tries at the flooded gateway were served.

    In a storm of connections, a new one waits in line with the flood's, which G8 leaves out.
    But a gateway must not pass by making the guest dial, or on the strength of a few tries.
    """
    for window, guest, requests in claims(record, "hardly_waits"):
        wanted = [request for request in requests if not request.must_get]
        for version, http2 in (("HTTP/1.1", False), ("HTTP/2", True)):
            tries = [each for each in _exchanges(window, wanted)
                     if each.gateway == window["port"] and each.http2 == http2]
            kept = [each for each in tries if not each.dialled]
            judged = [tries]
            if window["is_storm"] and kept:
                judged = [kept] if len(kept) >= LEAST_JUDGED * len(tries) else [kept, tries]
            yield max(map(_nine_in_ten_within, judged)), f"{guest.name}, {version}, {label(window)}"


def quiet_guests_hardly_wait(record):
    for seconds, where in quiet_waits(record):
        if seconds > LONGEST_QUIET_WAIT:
            yield "quiet-hardly-waits", f"{seconds:.2f} s: {where}"


CHECKS = [pinned_guests_keep_their_gateway, gateways_are_filled, quiet_guests_hardly_wait]
