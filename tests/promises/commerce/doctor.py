"""Shows that no rule of checks.py is blind, as ../doctor.py does for the others."""

import json
from collections import defaultdict
from dataclasses import replace
from functools import cache, partial

from scenes import Scene, is_caught

from . import checks

KEPT_REQUESTS = 200


def _paid(record, partner):
    return record.choose([
        request for request in record.guests["shop"].requests if request.reply
        and int(request.body) % 3 == partner and json.loads(request.reply.body)["status"] == 200])


def _audit(record, name):
    return next(each["orders"] for each in record.events["audit"] if each["guest"] == name)


def _miscount(name, **counts):
    return lambda record: dict(_audit(record, name))[int(_paid(record, checks.BOOKS).body)].update(counts)


def _misreport(**fields):
    def forge(record):
        reply = _paid(record, checks.KEYED_BANK).reply
        reply.body = json.dumps(json.loads(reply.body) | fields)
    return forge


def _charge_again(partner, **fields):
    def forge(record):
        card, charges = int(_paid(record, partner).body), record.events["charge"]
        charges.append(next(each for each in charges if each["card"] == card) | fields)
    return forge


def _add_webhook(**fields):
    return lambda record: record.events["webhook"].append(record.choose(record.events["webhook"]) | fields)


def _lose_an_old_reply(record):
    record.events["doubtful"].append((1, _paid(record, checks.PLAIN_BANK).reply))


FORGERIES = [
    ("order-kept-once", _miscount("shop", results=0)),
    ("no-stray-order", _miscount("shop", taken=2)),
    ("site-loses-a-second", _lose_an_old_reply),
    ("sent-at-most-once", _charge_again(checks.PLAIN_BANK)),
    ("one-key-a-call", _charge_again(checks.KEYED_BANK, key="another")),
    ("caller-knows-its-calls", _charge_again(checks.KEYED_BANK, card=1, key="another")),
    ("callee-acts-once", _miscount("books", booked=2)),
    ("result-is-true", lambda record: _audit(record, "books").clear()),
    ("no-invented-failure", _misreport(status=0)),
    ("result-is-true", _misreport(status=0, receipt="the call was not carried out")),
    ("no-invented-failure", _misreport(status=0, receipt="the call was not carried out")),
    ("timer-fires-once", _miscount("shop", fired=0)),
    ("timer-fires-once", _miscount("shop", fired=2)),
    ("timer-fires-once", _miscount("shop", early=1)),
    ("webhook-arrives", lambda record: record.events["webhook"].clear()),
    ("webhook-has-one-commit", _add_webhook(id="another")),
    ("webhook-has-one-commit", _add_webhook(body="1 crashed 0")),
    ("webhook-is-signed", _add_webhook(timestamp="0")),
    ("upgrade-stands", _misreport(edition=-1)),
    ("secret-stands", _misreport(tag=0)),
    ("secret-is-encrypted", lambda record: record.events["secret_found"].append("a file")),
    ("replicas-agree", lambda record: record.events["status"][0]["guests"][0].update(divergences=1)),
]


def _findings(record, rule):
    return {evidence for check in checks.ALL for found, evidence in check(record) if found == rule}


def _first_orders(record, number):
    guests = {name: replace(guest, requests=guest.requests[:KEPT_REQUESTS])
              for name, guest in record.guests.items()}
    cards = {int(request.body) for guest in guests.values() for request in guest.requests}
    events = record.events
    return Scene(guests, defaultdict(list, {
        "window": events["window"], "status": events["status"][number:number + 1],
        "charge": [each for each in events["charge"] if each["card"] in cards],
        "webhook": [each for each in events["webhook"] if int(each["body"].split()[0]) in cards],
        "audit": [each | {"orders": [order for order in each["orders"] if order[0] in cards]}
                  for each in events["audit"]]}), number)


def outcomes(record):
    """(name, whether it adds a finding under its rule) for each forgery."""
    scenes = cache(partial(_first_orders, record))
    for number, (rule, forgery) in enumerate(FORGERIES):
        yield f"{rule} ({number})", is_caught(forgery, scenes, partial(_findings, rule=rule))
