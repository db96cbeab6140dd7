"""Checks the placement rule at every revision of etcd."""

import base64
import collections
import http.client
import itertools
import json
import threading
from typing import Any, Callable

GUESTS = b"/tercet/state/routes/guests/"
AskEtcd = Callable[[str, dict[str, Any]], http.client.HTTPResponse]  # Given a path and a body.


class RuleWatcher(threading.Thread):
    """Follows the guests' records in etcd from before the first, and checks each revision."""

    def __init__(self, machines: dict[str, str], ask: AskEtcd,
                 earlier: "RuleWatcher | None" = None) -> None:
        super().__init__(daemon=True)
        self.ask, self.earlier = ask, earlier
        self.machines = machines  # By host.
        self.hosts_of: dict[str, list[str]] = earlier.hosts_of if earlier else {}
        self.replicas_begun: collections.Counter[str] = collections.Counter()
        self.guests_on: dict[str, set[str]] = (
            earlier.guests_on if earlier else collections.defaultdict(set))
        self.next_revision: int = earlier.next_revision if earlier else 0
        self.revisions = 0
        self.violations: list[str] = []
        key, end = (base64.b64encode(word).decode() for word in (GUESTS, GUESTS[:-1] + b"0"))
        self.stream = ask("/v3/watch", {"create_request": {
            "key": key, "range_end": end, "start_revision": self.next_revision}})
        self.start()

    def resumed(self) -> "RuleWatcher":
        """One that goes on from where this was when etcd stopped."""
        self.join()
        return RuleWatcher(self.machines, self.ask, self)

    def with_earlier(self) -> "list[RuleWatcher]":
        """This one, and those that it goes on from."""
        return [*(self.earlier.with_earlier() if self.earlier else []), self]

    def run(self) -> None:
        try:
            for line in self.stream:
                result = json.loads(line).get("result", {})
                if result.get("canceled"):
                    self.violations.append("etcd had compacted revisions that were not checked")
                events = result.get("events", [])
                for number, revision in itertools.groupby(events, lambda e: e["kv"]["mod_revision"]):
                    for name in [self.apply(event["kv"]) for event in revision]:
                        self.check(name)
                    self.revisions += 1
                    self.next_revision = int(number) + 1
        except (OSError, http.client.HTTPException):
            pass  # The cluster has stopped. Before that, the benchmark checks that this is alive.

    def apply(self, item: dict[str, str]) -> str:
        name = base64.b64decode(item["key"]).removeprefix(GUESTS).decode()
        before = self.hosts_of.pop(name, [])
        for host in before:
            self.guests_on[host].discard(name)
        if "value" in item:
            assignment = json.loads(base64.b64decode(item["value"]))["assignment"]
            learners = [assignment["learner"]["member"]] if assignment["learner"] else []
            self.hosts_of[name] = [member["host"] for member in assignment["seats"] + learners
                                   if member["address"]]  # A vacated seat has none.
            for host in self.hosts_of[name]:
                self.guests_on[host].add(name)
            if before:
                self.replicas_begun[name] += len(set(self.hosts_of[name]) - set(before))
        return name

    def check(self, name: str) -> None:
        hosts = self.hosts_of.get(name, [])
        shared = collections.Counter(other for host in hosts for other in self.guests_on[host])
        self.violations += [f"{name} and {other} share {count} hosts"
                            for other, count in shared.items() if other != name and count > 1]
        machines = {self.machines[host] for host in hosts[:3]}
        if len(machines) < len(hosts[:3]) and len(set(self.machines.values())) >= 3:
            self.violations.append(f"{name} has two seats on one machine")
