"""What an operator is shown: placement in every status, decisions, and guests that come and go."""

from collections import Counter
from itertools import combinations, pairwise

from faults import seats

SAMPLE_SECONDS = 10  # A sample of a quiet guest's decisions may reach so far back.


def placement(record):
    for status in record.events["status"]:
        when = f"at {status['time']:.3f}"
        hosts = {host["id"]: host for host in status["hosts"]}
        used = {guest["name"]: [replica["host"] for replica in guest["replicas"]]
                + [guest["standby"]] * bool(guest["standby"]) for guest in status["guests"]}
        # A rebuild leaves the seat of a host that was declared lost empty, until it has a learner.
        fewest_seats = 3 - sum(window["seats"] for window in record.windows("declared_lost")
                               if window["start"] < status["time"] < window["end"])
        for first, second in combinations(used, 2):
            if len(set(used[first]) & set(used[second])) > 1:
                yield "share-one-host", f"{when}: {first} {used[first]}, {second} {used[second]}"
        for guest in status["guests"]:
            # A vacated seat leaves the status, and a learner stands for it (placement.md).
            held = seats(guest) if len(seats(guest)) == 3 else \
                [replica["host"] for replica in guest["replicas"]]
            machines = [hosts[host]["machine"] for host in held]
            # Where one of four seats is vacant, the status still shows the fourth as the standby.
            count = len(held) + (len(held) < 3 and guest.get("seats") == 4 and bool(guest["standby"]))
            if not fewest_seats <= count <= 3 or len(set(machines)) != len(machines):
                yield "three-machines", f"{when}: {guest['name']} on {held}, {machines}"
            if guest["standby"] and hosts[guest["standby"]]["machine"] in machines:
                yield "standby-apart", f"{when}: {guest['name']} on {held}, and {guest['standby']}"
        for host, count in Counter(host for each in used.values() for host in each).items():
            if count > hosts[host]["slots"]:
                yield "slots", f"{when}: {count} replicas on {host}"


def decisions(record):
    decided = {}
    for sample in record.events["decisions"]:
        name = sample["guest"]
        for batch in sample["batches"]:
            previous = decided.get((name, batch["batch"] - 1))
            if batch["time_ns"] not in _medians(batch) and not _is_raised(record, sample, batch, previous):
                yield "median", f"{name}: {batch}"
            if batch["time_ns"] < batch["anchor_ns"]:
                yield "not-before-anchor", f"{name}: {batch}"
            first = decided.setdefault((name, batch["batch"]), batch)
            if first["time_ns"] != batch["time_ns"]:
                yield "decided-once", f"{name}: {first}, and later {batch}"
    for (earlier_place, earlier), (later_place, later) in pairwise(sorted(decided.items())):
        if earlier_place[0] == later_place[0] and later["time_ns"] < earlier["time_ns"]:
            yield "medians-go-forward", f"{later_place[0]}: {earlier}, then {later}"


def _proposed(batch):
    by_host = {each["host"]: each["time_ns"] for each in batch["proposals"]}
    return sorted(time for time in by_host.values() if time is not None)


def _medians(batch):
    """Of three hosts' proposals, or of two that are equal. Of four, any one may have come after the decision."""
    times = _proposed(batch)
    return times[:1] if len(times) == 2 and times[0] == times[1] else times[1:-1]


def _is_raised(record, sample, batch, previous):
    """Other seats may have decided the previous batch, so a median may be raised to its time."""
    time, times, medians = batch["time_ns"], _proposed(batch), _medians(batch)
    if not medians or time < medians[0]:
        return False
    if previous:
        return time == previous["time_ns"]
    hosts = {each["host"] for each in batch["proposals"]}
    had_other_seats = len(hosts) > 3 or any(
        {each["host"] for each in view["replicas"]} != hosts
        for status in record.events["status"] if abs(status["time"] - sample["time"]) < SAMPLE_SECONDS
        for view in status["guests"] if view["name"] == sample["guest"])
    # A seat's proposals never fall, so one of three is no earlier than a time that was not sampled.
    return had_other_seats and (len(times) < 3 or time <= times[-1])


def stopped_guests_leave_nothing(record):
    for visit in record.events["churn"]:
        if visit["seq"] != 1 or visit["replayed"]:
            yield "stop-deletes", f"a new guest remembers an old one: {visit}"


def replicas_agree(record):
    """Whatever their engine or release. This is only for runs that flip no bit in memory."""
    for name in {guest["name"] for status in record.events["status"]
                 for guest in status["guests"] if guest["divergences"]}:
        yield "replicas-agree", f"a replica of {name} diverged"


CHECKS = [placement, decisions, stopped_guests_leave_nothing]
