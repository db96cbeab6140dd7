"""Compares what clients were told, what partners received, and what each store holds in the end."""

import base64
import hmac
import json
from collections import defaultdict
from dataclasses import replace

from checks import answers, calls, door, operator, tenants, windows
from record import SILENCE

from .episodes import secret_value

PLAIN_BANK, KEYED_BANK, BOOKS = range(3)  # A card's number, modulo 3, says whom its shop calls.
LOST_WITH_A_SITE = 1.0  # Seconds of replies, unless they wait for the archive.
LOST_ON_A_BUSY_MACHINE = 10.0


def set_doubtful_replies_aside(record):
    """The kiosk's replies do not wait for the archive, so a site takes its last ones with it."""
    for window in record.windows("site_lost"):
        for request in record.guests["kiosk"].requests:
            for exchange in request.exchanges:
                if exchange.confirms and exchange.sent < window["killed"] and \
                        exchange.ended > window["start"] - LOST_ON_A_BUSY_MACHINE:
                    if exchange.is_reply and exchange.ended < window["start"] - LOST_WITH_A_SITE:
                        record.events["doubtful"].append((int(request.body), replace(exchange)))
                    request.persistent &= not exchange.is_reply  # Its client was content.
                    exchange.status = SILENCE


def _stores(record):
    return defaultdict(dict, {each["guest"]: dict(each["orders"]) for each in record.events["audit"]})


def _orders(record):
    """(guest, request, card, reply's fields) for each order that was answered."""
    return ((guest, request, int(request.body), json.loads(request.reply.body))
            for guest in record.guests.values() for request in guest.requests if request.reply)


def _overlaps(record, claim, request, name=None):
    return any(window["start"] < request.reply.ended and request.made < window["end"]
               and (not name or name in window["guests"]) for window in record.windows(claim))


def stores_hold_each_order_once(record):
    stores = _stores(record)
    for guest, request, card, told in _orders(record):
        order = stores[guest.name].get(card)
        if not order or (order["taken"], order["results"], order["status"]) != (1, 1, told["status"]):
            yield "order-kept-once", f"{guest.name} has {order} for {request}"
    for guest in (each for each in record.guests.values() if each.rate):
        offered = {int(each.body) for each in guest.requests if each.offered_at and not each.crashes}
        for card, order in stores[guest.name].items():
            if card not in offered or order["taken"] != 1 or order["results"] > 1:
                yield "no-stray-order", f"{guest.name} has {order} for card {card}"
    for card, reply in record.events["doubtful"]:
        if stores["kiosk"].get(card, {}).get("status") != json.loads(reply.body)["status"]:
            yield "site-loses-a-second", f"kiosk has {stores['kiosk'].get(card)} for {reply}"


def _may_be_unknown(record, guest, request, card):
    """Only the gateway that sent a call saw its answer, and the plain bank cannot be asked again."""
    return card % 3 == PLAIN_BANK and (
        _overlaps(record, "gateway_lost", request) or calls.gateway_was_held_up(record, guest, request)
        or _overlaps(record, "continues", request, guest.name))


def partners_act_once(record):
    stores, keys = _stores(record), defaultdict(list)
    for charge in record.events["charge"]:
        keys[charge["card"]].append(charge["key"])
    for card, sent in keys.items():
        if card % 3 == PLAIN_BANK and len(sent) > 1:
            yield "sent-at-most-once", f"card {card}: {sent}"
        if len(set(sent)) > 1:
            yield "one-key-a-call", f"card {card}: {sent}"
    if len({sent[0] for sent in keys.values()}) < len(keys):
        yield "one-key-a-call", "two cards share a key"
    books = stores.pop("books", {})
    for card, order in books.items():
        if order["booked"] != 1:
            yield "callee-acts-once", f"card {card}: {order}"
    for card in (keys.keys() | books.keys()).difference(*stores.values()):
        yield "caller-knows-its-calls", f"no shop has card {card}"
    for guest, request, card, told in _orders(record):
        if told["status"] == 200:
            if told["receipt"] != str(card) or not (card in keys or card in books):
                yield "result-is-true", f"{guest.name}: {request}"
        elif told["status"] == 0 and told["receipt"].startswith("the call was not carried out"):
            if card in books or card in keys:
                yield "result-is-true", f"{guest.name}: {request}"
            if not (card % 3 == BOOKS and _overlaps(record, "unlisted", request, "books")):
                yield "no-invented-failure", f"{guest.name}: {told} to {request.describe()}"
        elif told["status"] or not _may_be_unknown(record, guest, request, card):
            yield "no-invented-failure", f"{guest.name}, partner {card % 3}: {told} to {request.describe()}"


def timers_fire_once(record):
    for name, store in _stores(record).items():
        for card, order in store.items():
            if order["fired"] != order["taken"] or order["early"]:
                yield "timer-fires-once", f"{name}, card {card}: {order}"


def _versions(record, what):
    return [0, *(each["version"] for each in record.windows("changes") if each["what"] == what)]


def _sign(version, message):
    return hmac.digest(secret_value(version).encode(), message, "sha256")


def webhooks_follow_commits(record):
    committed = set()
    for store in _stores(record).values():
        committed |= {f"{card} fired 0" for card, order in store.items() if order["fired"]}
        committed |= {f"{card} paid {order['status']}" for card, order in store.items() if order["results"]}
    ids, versions = defaultdict(set), _versions(record, "secret")
    for webhook in record.events["webhook"]:
        ids[webhook["body"]].add(webhook["id"])
        signed = f"{webhook['id']}.{webhook['timestamp']}.{webhook['body']}".encode()
        signature = base64.b64decode(webhook["signature"].removeprefix("v1,"))
        if not any(_sign(version, signed) == signature for version in versions):
            yield "webhook-is-signed", str(webhook)
    for body in committed - {each["body"] for each in record.events["webhook"] if each["accepted"]}:
        yield "webhook-arrives", body
    for body, used in ids.items():
        if body not in committed or len(used) > 1:
            yield "webhook-has-one-commit", f"{body}: {used}"


def changes_take_effect(record):
    """A reply is by the last version that a command confirmed before the request, or by a later one."""
    changes = record.windows("changes")

    def possible(what, name, request):
        ordered = [each for each in changes if each["what"] == what and name in each["guests"]
                   and each["start"] < request.reply.ended]
        least = max((each["version"] for each in ordered if each["done"] and each["end"] < request.made),
                    default=0)
        return [least, *(each["version"] for each in ordered if each["version"] > least)]

    for guest, request, card, told in _orders(record):
        if told["edition"] not in possible("edition", guest.name, request):
            yield "upgrade-stands", f"{guest.name}: {told} to {request.describe()}"
        if not any(_sign(version, card.to_bytes(8, "little"))[:8] == told["tag"].to_bytes(8, "little")
                   for version in possible("secret", guest.name, request)):
            yield "secret-stands", f"{guest.name}: {told} to {request.describe()}"
    for file in record.events["secret_found"]:
        yield "secret-is-encrypted", file


ALL = [*answers.CHECKS, *tenants.CHECKS, door.planned_moves_refuse_nothing, operator.placement,
       windows.cluster_mends, windows.pauses_are_short, stores_hold_each_order_once,
       partners_act_once, timers_fire_once, webhooks_follow_commits, changes_take_effect,
       operator.replicas_agree]
