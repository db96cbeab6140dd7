"""What outlives a crash, an upgrade and a restore, mostly by the replies of diary.c."""

import json
from math import inf

from .windows import label


def _wrong_entry(deliveries):
    """The first reply that does not follow from all those before it, if there is one."""
    chains, kept = [0], 0
    for seq, (_, request, reply) in enumerate(deliveries, 1):
        word = int(request.body)
        chains.append((chains[-1] * 1000003 + word) % 2**32)
        kept += 1
        wanted = {"seq": seq, "chain": chains[-1], "recalled": chains[1 + word % seq], "kept": kept}
        if not wanted.items() <= json.loads(reply.body).items():
            return f"wanted {wanted} for {request}"
        if request.path == "/fall":
            kept = 0
    return None


def files_hold_what_was_answered(record):
    for guest in record.running("diary"):
        if wrong := _wrong_entry(guest.deliveries()):
            yield "right-diary", f"{guest.name}: {wrong}"


def the_store_holds_what_was_answered(record):
    """diary.c writes each entry to its store too, and the files are checked above."""
    for original in record.running("diary"):
        for guest in (original, *original.copies):
            for _, request, reply in guest.deliveries():
                fields = json.loads(reply.body)
                wanted = [fields["seq"], fields["chain"], fields["recalled"]]
                if fields.get("stored", wanted) != wanted:  # server.c has no store.
                    yield "right-store", f"{guest.name}: {request}"
                    break


def crashes_get_500(record):
    """The replies to the other requests show that nothing of it remains."""
    for guest in record.guests.values():
        for request in (each for each in guest.requests if each.crashes):
            failures = [each for each in request.exchanges if each.status == 500]
            if request.reply or sum(not each.replayed for each in failures) > 1:
                yield "crash-gets-500", f"{guest.name}: {request}"


def upgrades_end_as_they_say(record):
    for window in record.windows("upgrades"):
        said, is_faulty = window["said"], window["is_faulty"]
        if (window["stands"] and (is_faulty or said == "undone")) or \
                (said == "done" and window["stands"] is False) or \
                (said == "undone" and not is_faulty):
            yield "upgrade-outcome", f"{window}, {label(window)}"


def upgrades_happen_at_one_point(record):
    for guest in record.running("diary"):
        upgrades = [each for each in record.windows("upgrades")
                    if guest.name in each["guests"] and each["stands"] is not False]
        editions = [0, *(each["edition"] for each in upgrades)]
        begun = [-inf, *(each["start"] for each in upgrades)]
        # From then on, no request may reach the edition before.
        ended = [each["returned"] if each["said"] == "done" else each["end"] for each in upgrades]
        latest = falls = 0
        for _, request, reply in guest.deliveries():
            fields = json.loads(reply.body)
            if fields["edition"] not in editions:
                yield "undone-leaves-nothing", f"{guest.name}: {request}"
                continue
            place = editions.index(fields["edition"])
            if fields["starts"] != (starts := 1 + place + falls):
                yield "upgraded-once", f"{guest.name}: wanted {starts} starts: {request}"
            falls += request.path == "/fall"
            if place < latest or reply.ended < begun[place] or \
                    request.offered_at > [*ended, inf][place]:
                yield "upgrade-is-one-point", f"{guest.name}: {request}"
            latest = max(latest, place)


def _copies(record):
    """Each original and copy, and how many requests the copy had taken when it was first asked."""
    for original in record.running("diary"):
        for copy in original.copies:
            if all(each.reply or each.got(410) for each in copy.requests) and copy.requests[0].reply:
                yield original, copy, json.loads(copy.requests[0].reply.body)["seq"] - 1


def copies_answer(record):
    for original in record.guests.values():
        for copy in original.copies:
            if not all(each.reply or (each.has_uuid and each.got(410)) for each in copy.requests):
                yield "answered", f"{copy.name}: a request had no final answer, or a wrong one"


def _is_same(reply, copy_reply, backup_began):
    """A copy carries out what was saved but not yet answered, and then its clock is a later one."""
    if reply.ended < backup_began:
        return reply.body == copy_reply.body
    return json.loads(reply.body) | {"now_ns": 0} == json.loads(copy_reply.body) | {"now_ns": 0}


def copies_go_on_from_one_moment(record):
    for original, copy, count in _copies(record):
        deliveries = original.deliveries()
        repeats = {request.key: request for request in copy.requests}
        own = [each for each in copy.deliveries() if not each[1].has_uuid]
        if wrong := _wrong_entry(deliveries[:count] + own):
            yield "copy-goes-on", f"{copy.name}: {wrong}"
        began = max(each["start"] for each in record.windows("backs_up")
                    if original.name in each["guests"])
        for seq, request, reply in deliveries:
            repeat = repeats.get(request.key)
            if seq > count and request.confirmed_at < began:
                yield "backup-has-confirmed", f"{copy.name} has {count}, and not {request}"
            if repeat and seq <= count and not (
                    repeat.reply and repeat.reply.replayed and _is_same(reply, repeat.reply, began)):
                yield "copy-has-keys", f"{copy.name}: {repeat}, after {reply.body}"
            if repeat and seq > count and repeat.reply:
                yield "copy-gives-410", f"{copy.name}: {repeat}"
        if json.loads(own[0][2].body)["drawn"] == json.loads(deliveries[-1][2].body)["drawn"]:
            yield "copy-draws-anew", f"{copy.name}: {own[0][1]}"
        times = [json.loads(reply.body)["now_ns"] for _, _, reply in deliveries[:count] + own]
        if times != sorted(times):
            yield "copy-keeps-time", f"{copy.name}: {own[0][1]}"


def crashes_leave_a_trace(record):
    for window in record.windows("traced"):
        if not window["traced"]:
            yield "trace-is-kept", f"{window['guests']}, {label(window)}"


def damaged_backups_are_refused(record):
    for window in record.windows("refuses_backup"):
        if window["admitted"]:
            yield "damaged-backup-refused", label(window)


CHECKS = [files_hold_what_was_answered, the_store_holds_what_was_answered, crashes_get_500,
          upgrades_end_as_they_say, upgrades_happen_at_one_point, copies_answer, copies_go_on_from_one_moment,
          crashes_leave_a_trace, damaged_backups_are_refused]
