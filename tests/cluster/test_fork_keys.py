"""The keys that a released fork refuses, since its original may have taken them."""

import os
from unittest import mock

from harness import BUILD, uuid7, wait_until
from shops import ShopTest


class ForkKeys(ShopTest):
    def fork_after_charging(self, key, *flags):
        cluster = self.start(hosts=3, archivers=0)
        self.open_shop("shop", *flags)
        cluster.run("backup", "shop", cluster.folder / "backup")
        self.assertEqual(self.charge(1, key).status, 200)
        cluster.run("stop", "shop", "--yes")
        cluster.run("restore", "shop", cluster.folder / "backup")
        cluster.run("calls", "shop", "--release")
        return cluster

    def test_a_uuid7_from_a_fast_clock_is_not_charged_again(self):
        key = uuid7(ahead=240)
        cluster = self.fork_after_charging(key)
        for headers in (key, key | {"Prefer": "respond-async"}):
            self.assertEqual((self.charge(1, headers).status, self.bank.arrivals), (423, [1]))
        wait_until("a later key is taken", lambda: self.charge(2, uuid7(ahead=298)).status == 200)
        cluster.run("calls", "shop", "--accept-keys")
        self.assertEqual(self.charge(3, uuid7()).status, 200)

    def test_a_gateways_wrong_calendar_does_not_end_the_doubt(self):
        key = {"Idempotency-Key": "order-1"}
        cluster = self.fork_after_charging(key)
        cluster.kill("g1")
        with mock.patch.dict(os.environ, LD_PRELOAD=str(BUILD / "tests/cluster/libcalendar_ahead.so")):
            cluster.up()
        for _ in range(2):
            self.assertEqual((self.charge(1, key).status, self.bank.arrivals), (423, [1]))

    def test_the_doubt_ends_with_the_lifetime_of_keys(self):
        self.fork_after_charging({"Idempotency-Key": "order-1"}, "--key-lifetime=5s")
        wait_until("an ordinary key is taken", lambda: self.charge(2, {"Idempotency-Key": "order-2"}).status == 200)
