"""Credentials change with no failed request (guarantees.md, access.md)."""

from record import SILENCE, UNSENT

from .windows import claims, label


def _has_failed(exchange):
    return exchange.status in (UNSENT, 503, 504) or (exchange.status == SILENCE and not exchange.gave_up)


def rotations_fail_no_request(record):
    for window, guest, requests in claims(record, "rotates"):
        for exchange in (each for request in requests if not request.must_get
                         for each in request.exchanges):
            if _has_failed(exchange) and exchange.ended < window["end"]:
                yield "rotation-fails-nothing", f"{guest.name}, {label(window)}: {exchange}"


def rotations_restart_no_node(record):
    for window in record.windows("rotates"):
        if not window["finished"] or window["restarted"]:
            yield "rotates-in-place", f"{window}"


def former_credentials_open_nothing(record):
    """They must have opened every door before, or the try would show nothing."""
    for window in record.windows("shuts_out"):
        if not all(window["opened"]) or any(window["opens"]):
            yield "former-is-refused", f"{window}"


def revoked_hosts_hold_nothing(record):
    for window in record.windows("stays_out"):
        for status in (each for each in record.events["status"] if each["time"] > window["start"]):
            if any(replica["host"] == window["host"]
                   for guest in status["guests"] for replica in guest["replicas"]):
                yield "revoked-stays-out", f"{window['host']} at {status['time']:.3f}"


CHECKS = [rotations_fail_no_request, rotations_restart_no_node, former_credentials_open_nothing,
          revoked_hosts_hold_nothing]
