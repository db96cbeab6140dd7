"""A guest's calls under plain commands, with no fault."""

import concurrent.futures

from harness import ClusterTest, wait_until
from notifier_cases import Merchant


class Calls(ClusterTest):
    def setUp(self):
        self.merchant = self.enterContext(Merchant())
        self.start(hosts=3).deploy("shop", "notifier", "--env=VERSION=1", "--restart-on-crash",
                                   "--allow-call", self.merchant.origin)
        self.assertEqual(self.charge("/quick").status, 200)

    def charge(self, path):
        return self.cluster.insist("shop", "POST", "/charge", self.merchant.origin + path)

    def test_a_call_has_a_user_agent(self):
        _, _, headers = self.merchant.posts[0]
        self.assertIn("User-Agent", headers)

    def test_a_forced_upgrade_that_is_undone_spares_an_open_call(self):
        pool = self.enterContext(concurrent.futures.ThreadPoolExecutor())
        self.addCleanup(self.merchant.answering.set)
        slow = pool.submit(self.charge, "/held")
        wait_until("the slow call has left", lambda: len(self.merchant.posts) == 2)
        self.assertRefused(self.cluster.run("upgrade", "shop", "--unset-env=VERSION", "--force", check=False), "not upgraded")
        self.merchant.answering.set()
        self.assertEqual(slow.result().status, 200)
