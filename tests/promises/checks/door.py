"""The way in: any gateway serves any guest, by either version of HTTP (G10, network.md)."""

from bisect import bisect_left
from urllib.parse import urlsplit

from .schedule import DEADLINE, STATUS_AGE, serving_views
from .windows import claims, label

ALLOWANCE = 0.002  # Of a hop, each way.
LONGEST_LOST_HOP = 3.0


def _exchanges(record):
    return ((guest, request, exchange) for guest in record.guests.values()
            for request in guest.requests for exchange in request.exchanges)


def every_way_serves(record):
    """Or the other rules would hold of a way only because nothing came by it."""
    ways = {(each.http2, bool(each.passed_to)) for _, _, each in _exchanges(record) if each.is_reply}
    if len(ways) < 4:
        yield "every-way-serves", f"(HTTP/2, passed on): replies came only by {sorted(ways)}"


def replies_name_the_owner(record):
    """Judged where the statuses before and after a try show the guest in one epoch."""
    for name, views in serving_views(record).items():
        times = [time for time, _ in views]
        requests = record.guests[name].requests if name in record.guests else []
        for reply in (each for request in requests for each in request.exchanges if each.is_reply):
            before = bisect_left(times, reply.sent) - 1
            after = bisect_left(times, reply.ended + STATUS_AGE)
            if before >= 0 and after < len(views) and \
                    views[before][1]["epoch"] == views[after][1]["epoch"] and \
                    reply.owner != urlsplit(views[before][1]["url"]).port:
                yield "names-the-owner", f"{name} is at {views[before][1]['url']}: {reply}"


def hops_take_their_allowance(record):
    for guest, request, exchange in _exchanges(record):
        if exchange.passed_to and guest.release == "scheduled" and request.can_be_dated and \
                request.exchanges == [exchange] and exchange.confirms and \
                exchange.ended - exchange.sent < DEADLINE + 2 * ALLOWANCE:
            yield "hop-allowance", f"{guest.name}: {exchange}"


def lost_owners_are_told_of(record):
    for window, guest, requests in claims(record, "owner_is_lost"):
        for exchange in (each for request in requests for each in request.exchanges):
            if not exchange.is_reply and exchange.status not in (503, 504):
                yield "hop-fails-cleanly", f"{guest.name}, {label(window)}: {exchange}"
            elif exchange.ended - exchange.sent > LONGEST_LOST_HOP:
                yield "hop-fails-in-time", f"{guest.name}, {label(window)}: {exchange}"


def planned_moves_refuse_nothing(record):
    """A gateway that is stopping may turn its own clients away."""
    for window, guest, requests in claims(record, "refuses_nothing"):
        for exchange in (each for request in requests for each in request.exchanges):
            if exchange.status in (503, 504) and exchange.sent < window["end"] and \
                    exchange.gateway != window.get("but_at"):
                yield "move-refuses-nothing", f"{guest.name}, {label(window)}: {exchange}"


def retries_count_against_no_limit(record):
    for window, guest, requests in claims(record, "joins"):
        if refused := sum(each.denies for request in requests for each in request.exchanges):
            yield "retry-joins", f"{guest.name}, {label(window)}: {refused} were refused"


def health_needs_no_control_plane(record):
    for window in record.windows("healthy"):
        if set(window["statuses"]) != {200}:
            yield "stays-healthy", f"{window['statuses']}, {label(window)}"


CHECKS = [every_way_serves, replies_name_the_owner, hops_take_their_allowance,
          lost_owners_are_told_of, planned_moves_refuse_nothing, retries_count_against_no_limit,
          health_needs_no_control_plane]
