"""What an operator is shown: placement in every status, decisions, and guests that come and go."""

import json
from collections import Counter, defaultdict
from itertools import combinations

from faults import seats


def placement(record):
    for status in record.events["status"]:
        when = f"at {status['time']:.3f}"
        hosts = {host["id"]: host for host in status["hosts"]}
        used = {guest["name"]: [replica["host"] for replica in guest["replicas"]]
                for guest in status["guests"]}
        for first, second in combinations(used, 2):
            if len(set(used[first]) & set(used[second])) > 1:
                yield "share-one-host", f"{when}: {first} {used[first]}, {second} {used[second]}"
        for guest in status["guests"]:
            # A vacated seat leaves the status, and a newcomer stands for it (placement.md).
            held = seats(guest) if len(seats(guest)) == 3 else used[guest["name"]]
            machines = [hosts[host]["machine"] for host in held]
            if len(machines) != 3 or len(set(machines)) != 3:
                yield "three-machines", f"{when}: {guest['name']} on {held}, {machines}"
        for host, count in Counter(host for each in used.values() for host in each).items():
            if count > hosts[host]["slots"]:
                yield "slots", f"{when}: {count} replicas on {host}"


def decisions(record):
    shown = defaultdict(dict)
    for sample in record.events["decisions"]:
        name = sample["guest"]
        for batch in sample["batches"]:
            if not _is_median(batch):
                yield "median", f"{name}: {batch}"
            if batch["time_ns"] < batch["anchor_ns"]:
                yield "not-before-anchor", f"{name}: {batch}"
            first = shown[name].setdefault((batch["anchor_ns"], batch["batch"]),
                                           batch | {"seen": sample["time"]})
            if first["time_ns"] != batch["time_ns"]:
                yield "decided-once", f"{name}: {first}, and later {batch}"
    for name, batches in shown.items():
        log = []
        for _, batch in sorted(batches.items()):
            while log and log[-1]["batch"] >= batch["batch"]:
                if not _may_be_lost(record, name, dropped := log.pop(), batch):
                    yield "decided-once", f"{name}: {dropped}, and in its place {batch}"
            if log and batch["time_ns"] < log[-1]["time_ns"]:
                yield "medians-go-forward", f"{name}: {log[-1]}, then {batch}"
            log.append(batch)


def _may_be_lost(record, name, batch, successor):
    """A batch that offers decide is shown before it is saved, so it can be lost with its gateway.

    Its time is then its anchor, a new epoch has begun, and no client has seen a delivery of it.
    """
    def epochs(is_wanted):
        return [guest["epoch"] for status in record.events["status"] if is_wanted(status["time"])
                for guest in status["guests"] if guest["name"] == name]

    before = epochs(lambda time: time <= batch["seen"])[-1:]
    after = epochs(lambda time: time >= successor["seen"])[:1]
    times = [json.loads(reply.body)["now_ns"] for guest in record.running("probe")
             if guest.name == name for _, _, reply in guest.deliveries()]
    return (batch["time_ns"] == batch["anchor_ns"] and before < after
            and not any(batch["time_ns"] <= time < successor["anchor_ns"] for time in times))


def _is_median(batch):
    """Of three hosts' proposals, or of two that are equal."""
    by_host = {each["host"]: each["time_ns"] for each in batch["proposals"]}
    times = sorted(time for time in by_host.values() if time is not None)
    time = batch["time_ns"]
    return times == [time, time] or (len(times) == 3 and times[1] == time)


def stopped_guests_leave_nothing(record):
    for visit in record.events["churn"]:
        if visit["seq"] != 1 or visit["replayed"]:
            yield "stop-deletes", f"a new guest remembers an old one: {visit}"


CHECKS = [placement, decisions, stopped_guests_leave_nothing]
