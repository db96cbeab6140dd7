"""What each request, and each idempotency key, may be answered."""

import json
from bisect import bisect_left, bisect_right
from collections import defaultdict
from math import inf

from record import REFUSALS

LONGEST_NEWS = 5  # In seconds. A gateway that is further behind etcd than 2 s counts as down.


def _requests(record):
    return ((guest, request) for guest in record.guests.values() for request in guest.requests)


def documented_answers(record):
    for guest, request in _requests(record):
        for exchange in request.exchanges:
            if not (_is_documented(request, exchange)
                    or _is_documented_for(record, guest, request, exchange)):
                yield "documented-answer", f"{guest.name}: {exchange} to {request.describe()}"


def _is_documented(request, exchange):
    if not exchange.problem:
        return exchange.respond_async if exchange.status == 202 else exchange.status // 100 != 3
    if exchange.status in (429, 503):
        return exchange.retry_after
    if exchange.status == 500:
        return request.crashes
    if exchange.status in (400, 401, 404, 413):
        return exchange.status == request.must_get
    return exchange.status in REFUSALS or exchange.status == 504


def _is_documented_for(record, guest, request, exchange):
    """For a guest that has halted, that is new or newer than etcd, or whose calendar is wrong."""
    if exchange.status == 404:
        return record.is_within("unlisted", guest, exchange) or _is_news_to_its_gateway(guest, exchange)
    if exchange.status in (502, 503):
        return any(guest.name in window["guests"] for window in record.windows("halted"))
    return exchange.status == 400 and _is_misjudged(record, guest, request, exchange)


def _is_news_to_its_gateway(guest, refusal):
    """An episode calls its own guest at once, and other gateways may give 404 for a moment (G10)."""
    if not guest.is_of_an_episode:
        return False
    knew_at = min((each.ended for request in guest.requests for each in request.exchanges
                   if each.confirms and refusal.gateway in (each.gateway, each.owner)), default=inf)
    return refusal.sent < min(knew_at, guest.requests[0].made + LONGEST_NEWS)


def _is_misjudged(record, guest, request, refusal):
    """A wrong calendar may refuse a fresh UUIDv7, but never a key that has had its reply."""
    is_fresh = not request.reply or request.reply.ended > refusal.sent
    return is_fresh and request.has_uuid and record.is_within("calendar_is_wrong", guest, refusal)


def _error_type(status):
    special = {401: "authentication_error", 429: "rate_limit_error", 410: "idempotency_error",
               422: "idempotency_error"}
    return special.get(status, "api_error" if status >= 500 else "invalid_request_error")


def errors_are_recognised_by_sdks(record):
    """A 400 may be the key's fault, or the request's."""
    problems = {(each.status, each.body) for _, request in _requests(record)
                for each in request.exchanges if each.problem}
    for status, body in problems:
        error = json.loads(body).get("error", {})
        is_of_key = (status, error.get("type")) == (400, "idempotency_error")
        if not error.get("message") or not (is_of_key or error.get("type") == _error_type(status)):
            yield "error-object", body


def faulty_requests_are_refused(record):
    for guest, request in _requests(record):
        if request.must_get and request.confirmed_at and not (
                request.must_get == 400
                and record.is_within("calendar_is_wrong", guest, request.exchanges[-1])):
            yield "faulty-refused", f"{guest.name}: wanted {request.must_get} for {request}"


def all_are_answered(record):
    for guest, request in _requests(record):
        is_final = request.reply or any(map(request.got, (400, 410, 422, 500)))
        if request.persistent and not is_final:
            yield "answered", f"{guest.name}: no final answer to {request.describe()}"


def repeats_get_the_first_reply(record):
    for guest, request in _requests(record):
        replies = [each for each in request.exchanges if each.is_reply]
        if len({(reply.status, reply.body) for reply in replies}) > 1:
            yield "same-reply", f"{guest.name}: {request}"
        fresh = [reply for reply in replies if not reply.replayed]
        if len(fresh) > 1 or any(reply.sent > request.confirmed_at for reply in fresh):
            yield "repeat-is-replayed", f"{guest.name}: taken as new again: {request}"
        for reply in replies:
            if reply.replayed and not any(
                    other is not reply and not other.denies and other.sent < reply.ended
                    for other in request.exchanges):
                yield "replay-has-original", f"{guest.name}: all else was refused: {request}"


def one_request_for_each_key(record):
    for guest in record.guests.values():
        by_key = defaultdict(list)
        for request in guest.requests:
            if request.key:
                by_key[request.key].append(request)
        for rivals in by_key.values():
            if sum(bool(request.reply) for request in rivals) > 1:
                yield "one-request-a-key", f"{guest.name}: {rivals}"
            for request in rivals:
                others = [each for each in rivals if each is not request and each.offered_at]
                if request.got(422) and (request.reply or not others):
                    yield "422-has-rival", f"{guest.name}: {rivals}"


def refusals_tell_nothing(record):
    for guest, request in _requests(record):
        if (refusal := request.got(422)) and ("seq" in refusal.body or "caller-" in refusal.body):
            yield "422-tells-nothing", f"{guest.name}: {refusal}"


def _key_made(record, request):
    """A UUIDv7 is as old as it says, and any other key as its first try that may have been taken."""
    if request.has_uuid:
        return int(request.key.replace("-", "")[:12], 16) / 1000 - record.events["calendar"][0] - 0.01
    return request.offered_at or inf


def keys_are_remembered(record):
    """A 410 needs `key_limit` other keys answered since this one was made."""
    for guest in record.guests.values():
        made = [request.made for request in guest.requests]
        answered = sorted(request.reply.ended if request.reply else inf
                          for request in guest.requests if request.offered_at)
        for request in guest.requests:
            if (gone := request.got(410)) and not _is_misjudged(record, guest, request, gone):
                key_made = _key_made(record, request)
                since = bisect_right(made, gone.ended) - bisect_left(answered, key_made)
                if since < guest.key_limit or key_made > gone.ended:
                    yield "key-remembered", f"{guest.name}: after {since} keys: {request}"


def keys_outlive_their_replies(record):
    """Once a key has had a reply or a 410, it is never new again, whatever its form."""
    for guest, request in _requests(record):
        used_at = min((each.ended for each in request.exchanges if each.is_reply
                       or (each.status == 410 and not request.has_uuid)), default=inf)
        if any(each.is_reply and not each.replayed and each.sent > used_at
               for each in request.exchanges):
            yield "gone-gets-410", f"{guest.name}: {request}"


CHECKS = [documented_answers, errors_are_recognised_by_sdks, faulty_requests_are_refused,
          all_are_answered, repeats_get_the_first_reply, one_request_for_each_key,
          refusals_tell_nothing, keys_are_remembered, keys_outlive_their_replies]
