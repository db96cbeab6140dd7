"""A machine whose calendar is wrong. The simulator has the other cases, but no kernel."""

import os
from unittest import mock

from harness import BUILD, ClusterTest, fresh_key

TRANSFER = {"from": 0, "to": 1, "amount": 5}


class Calendars(ClusterTest):
    def test_a_gateway_whose_calendar_has_leapt_past_its_packets_stamps_ages_no_key(self):
        cluster, key = self.start(hosts=3, gateways=2), fresh_key()
        cluster.kill("g2")
        with mock.patch.dict(os.environ, LD_PRELOAD=str(BUILD / "tests/cluster/libcalendar_ahead.so")):
            cluster.up()
        cluster.deploy("shop", "payments", "--gateway=g1")
        first = cluster.insist("shop", "POST", "/transfer", TRANSFER, key)
        cluster.kill("g1")
        self.assertEqual(cluster.insist("shop", "POST", "/transfer", TRANSFER, key).body, first.body)
