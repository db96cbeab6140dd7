"""Calls to a guest that is stopped and deployed anew."""

import os
from unittest import mock

from harness import BUILD, ClusterTest, fresh_key, wait_until
from shops import Bank


class Namesakes(ClusterTest):
    def test_a_namesake_takes_no_call_again_though_its_controllers_calendar_is_behind(self):
        cluster, key = self.start(hosts=7, archivers=0), fresh_key()

        def restart_ahead(*nodes):
            cluster.kill(*nodes)
            with mock.patch.dict(os.environ, LD_PRELOAD=str(BUILD / "tests/cluster/libcalendar_ahead.so")):
                cluster.up()

        bank = self.enterContext(Bank())
        bank.held.add(1)
        vault = "vault", "go_between", f"--env=BANK={bank.origin}/", "--allow-call", bank.origin
        restart_ahead(*cluster.ids("h"), "g1")
        cluster.deploy(*vault)
        cluster.deploy("shop", "go_between", "--env=BANK=http://vault.tercet/", "--allow-call=http://vault.tercet")
        cluster.insist("shop", "POST", "/", {"card": 1}, key | {"Prefer": "respond-async"})
        wait_until("the card is charged", lambda: bank.arrivals)
        cluster.run("stop", "vault", "--yes")
        restart_ahead("g1")
        bank.answering.set()
        cluster.deploy(*vault)
        reply = cluster.insist("shop", "POST", "/", {"card": 1}, key).body
        self.assertEqual(bank.arrivals, [1])
        self.assertIn(b"deployed anew", reply)
