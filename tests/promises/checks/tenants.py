"""What a guest or a tenant that is in trouble may cost the others, and is itself told."""

from .windows import claims, label, longest_pause

# These two are this check's own reading of "holds up nobody" and of "no pause".
LONGEST_DEPLOYMENT = 3.0
LONGEST_STALL = 0.5


def no_node_dies_unasked(record):
    for death in record.events["died"]:
        yield "no-node-dies", str(death)


def hostile_modules_harm_nobody(record):
    for window in record.windows("refuses"):
        if window["admitted"]:
            yield "hostile-refused", f"{window['admitted']} were deployed, {label(window)}"
    for window in record.windows("deploys"):
        seconds = window["end"] - window["start"]
        if window["error"] or seconds > LONGEST_DEPLOYMENT:
            yield "others-deploy", f"{seconds:.1f} s, {label(window)}: {window['error']}"


def slow_guests_hold_up_nobody(record):
    for window, guest, requests in claims(record, "no_pause"):
        if (seconds := longest_pause(window, requests)) > LONGEST_STALL:
            yield "left-with-no-pause", f"{seconds:.2f} s: {guest.name}, {label(window)}"


def learners_that_advance_are_kept(record):
    for window in record.windows("builds"):
        if not window["built"]:
            yield "learner-finishes", f"{window['learners']}, {label(window)}"
        elif window["given_up"]:
            yield "learner-kept", f"{window['given_up']}, {label(window)}"


def halted_guests_take_nothing(record):
    for window, guest, requests in claims(record, "halted"):
        for request in requests:
            if request.confirmed_at:
                yield "halted-gives-no-202", f"{guest.name}, {label(window)}: {request}"


def quotas_outlast_failures(record):
    for window in record.windows("rationed"):
        if len(window["deployed"]) != 1:
            yield "quota-holds", f"{window['deployed']}, {label(window)}"
    for window in record.windows("holds_name"):
        if "name is taken" not in window["rival_is_told"] or window["owner_is_told"]:
            yield "name-is-held", f"{window}"


CHECKS = [no_node_dies_unasked, hostile_modules_harm_nobody, slow_guests_hold_up_nobody,
          learners_that_advance_are_kept, halted_guests_take_nothing, quotas_outlast_failures]
