"""Open bugs of wrong calendars. See open_bugs.py."""

import os
from unittest import mock

from harness import BUILD, ClusterTest, wait_until
from notifier_cases import Merchant
from open_bugs import demand, open_bug


class Timers(ClusterTest):
    def set_timer(self, name, milliseconds):
        self.assertEqual(self.cluster.insist("shop", "POST", "/set", f"{name} {milliseconds}").status, 200)

    def has_fired(self, name):
        return self.cluster.insist("shop", "POST", "/get", name).body == b"1"

    @open_bug
    def test_none_fires_early_though_all_hosts_restart_with_calendars_that_are_ahead(self):
        cluster, merchant = self.start(hosts=3, machines=3, gateways=1, archivers=1), self.enterContext(Merchant())
        cluster.deploy("shop", "notifier", f"--env=HOOKS={merchant.origin}/hook", "--env=VERSION=1",
                       "--allow-call", merchant.origin)
        self.set_timer("late", 3_600_000)
        cluster.kill("h1", "h2", "h3", "g1")
        with mock.patch.dict(os.environ, LD_PRELOAD=str(BUILD / "tests/cluster/libcalendar_ahead.so")):
            cluster.up()
        self.set_timer("prompt", 0)
        wait_until("a timer that is due has fired", lambda: self.has_fired("prompt"))
        demand(not self.has_fired("late"), "a timer of an hour fired at once")
