"""Open bugs and standing limits of the known issues that belong to no larger group."""

import concurrent.futures
import time

from harness import ClusterTest, wait_until
from notifier_cases import Merchant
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

    @open_bug
    def test_an_upgrade_without_overlap_does_not_wait_for_a_partner(self):
        """Requests wait with it, until the old program has finished or run out of time."""
        merchant = self.enterContext(Merchant())
        pool = self.enterContext(concurrent.futures.ThreadPoolExecutor())
        self.addCleanup(merchant.answering.set)
        self.cluster.deploy("shop", "notifier", "--env=VERSION=1", "--allow-call", merchant.origin)
        self.cluster.insist("shop", "POST", "/charge", merchant.origin + "/quick")
        pool.submit(self.cluster.insist, "shop", "POST", "/charge", merchant.origin + "/held")
        wait_until("the slow call has left", lambda: len(merchant.posts) == 2)
        done = self.cluster.run("upgrade", "shop", "--env=VERSION=2", "--time-limit=1s", check=False)
        demand("did not finish" not in done.stderr, done.stderr)
