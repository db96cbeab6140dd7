"""Open bugs and standing limits of the known issues that belong to no larger group."""

import time

from harness import ClusterTest
from open_bugs import demand, open_bug


class Limits(ClusterTest):
    def setUp(self):
        self.start(hosts=3)

    @open_bug
    def test_an_output_leaves_when_its_second_copy_arrives(self):
        """By default it waits for its deadline, or its time would show the hosts' pace."""
        self.cluster.deploy("shop", "payments", "--deadline=500ms", "--grace=600ms")
        waits = []
        for _ in range(3):
            began = time.monotonic()
            self.cluster.insist("shop", "GET", "/total")
            waits.append(time.monotonic() - began)
        demand(min(waits) < 0.5, f"the quickest reply took {min(waits):.2f} s")
