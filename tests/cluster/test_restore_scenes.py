"""Timers and jobs of many shapes, each continued from the archive and then forked from a file."""

import collections
import concurrent.futures

from harness import ClusterTest, Outside, request, wait_until
from shops import PLANNER

SHAPES = ["", "TOKEN=2", "TOKEN=3 DATED=1", "TOKEN=4", "TOKEN=1 STAMP=1", "TOKEN=1 NAMED=1", "AT_ONCE=1", "SERIAL=1",
          "TICK=10 JITTER=100000 ALIKE=1", "DATED=2", "DATED=3", "DATED=4", "RETRY=1 TICK=10 WORK=50",
          "RETRY=1 PAUSE=30 DATED=2", "RETRY=1 BRIEF=1", "PERIOD=1 EARLY=1"]


class RestoreScenes(ClusterTest):
    def play(self, number, shape):
        """Returns how many calls the fork holds. That is none if the backup came too late."""
        cluster, name, keys = self.cluster, f"shop{number}", collections.defaultdict(list)
        with Outside(is_held=lambda path, key, _: keys[path].append(key) or True) as issuer:
            variables = [f"--env={each}" for each in (f"ISSUER={issuer.origin}", "KEYS=1", *shape.split())]
            url = cluster.report("deploy", name, PLANNER, "--allow-call", issuer.origin, *variables)["url"]
            wait_until("the order is planned", lambda: request("POST", url + "/plan", "300 A").status == 200)
            cluster.run("backup", name, cluster.folder / name)
            has_unfinished_order = "/capture" not in keys
            wait_until("the first call has left", lambda: keys)

            cluster.run("restore", name, "--from-archive", "--replace")
            issuer.answering.set()
            wait_until("the order is captured", lambda: "/capture" in keys)
            cluster.run("stop", name, "--yes", "--backup", cluster.folder / f"{name}.drained")
            self.assertEqual([len(set(keys[step])) for step in ("/authorize", "/capture")], [1, 1], shape)

            keys.clear()
            cluster.run("restore", name, cluster.folder / name)
            if has_unfinished_order:
                wait_until(f"the fork of {shape!r} holds a call", lambda: cluster.report("calls", name)["held"])
            wait_until("the fork has done what it can", lambda: not cluster.report("calls", name)["has_open_work"])
            held = cluster.report("calls", name)["held"]
            cluster.run("stop", name, "--yes")
            self.assertFalse(keys, shape)
        return held

    def test_each_charges_once_as_a_continuation_and_makes_no_call_as_a_fork(self):
        self.start(hosts=9, archivers=1)
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            self.assertGreater(sum(pool.map(self.play, range(len(SHAPES)), SHAPES)), 0)
