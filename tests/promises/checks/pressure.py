"""Standbys, the limit on a guest whose hosts are full, and requests that are withdrawn."""

from .windows import claims, label

LONGEST_WITHDRAWAL = 1  # Any other 503 for want of a gateway or of seats takes 2 s.


def standbys_step_in(record):
    for window in record.windows("steps_in"):
        if window["standby"] and window["standby"] not in window["seats"]:
            yield "standby-steps-in", f"{window['standby']}, {window['seats']}, {label(window)}"


def full_hosts_bring_a_cut(record):
    for window in record.windows("is_cut"):
        if "overload" not in window["kinds"]:
            yield "overload-is-cut", f"slips of {window['kinds']}, {label(window)}"


def abandoned_requests_are_withdrawn(record):
    for window, guest, requests in claims(record, "withdraws"):
        if not any(each.status == 503 and each.ended - each.sent < LONGEST_WITHDRAWAL
                   for request in requests for each in request.exchanges):
            yield "withdraws", f"{guest.name}, {label(window)}: none of {len(requests)}"


CHECKS = [standbys_step_in, full_hosts_bring_a_cut, abandoned_requests_are_withdrawn]
