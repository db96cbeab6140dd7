"""A guest that goes on from a fork doubts the keys that the fork did."""

import os
from unittest import mock

from harness import BUILD, uuid7, wait_until
from shops import ShopTest

KEY = {"Idempotency-Key": "order-1"}


class ForkSuccessors(ShopTest):
    def allow_calls(self):
        self.cluster.run("upgrade", "shop", "--allow-call", self.bank.origin)

    def charge_after_a_backup_with_no_origin(self, key, *flags):
        cluster = self.start(hosts=3, machines=3, gateways=1, archivers=1)
        cluster.deploy("shop", "checkout", f"--env=ISSUER_URL={self.bank.origin}/", *flags)
        cluster.run("backup", "shop", cluster.folder / "backup")
        self.allow_calls()
        self.assertEqual(self.charge(1, key).status, 200)
        cluster.run("stop", "shop", "--yes")
        cluster.run("restore", "shop", cluster.folder / "backup")

    def move(self):
        self.cluster.run("stop", "shop", "--yes", "--backup", self.cluster.folder / "final")
        self.cluster.run("restore", "shop", self.cluster.folder / "final", "--continue")

    def replace(self):
        self.cluster.run("restore", "shop", "--from-archive", "--replace")

    def assert_doubts(self, key):
        self.assertEqual((self.charge(1, key).status, self.bank.arrivals), (423, [1]))

    def test_a_fork_is_continued_before_its_first_origin(self):
        self.charge_after_a_backup_with_no_origin(KEY)
        self.replace()
        self.assertNotEqual(self.charge(2, {"Idempotency-Key": "order-2"}).status, 423)
        self.allow_calls()
        self.assert_doubts(KEY)

    def test_a_fork_is_moved_before_its_first_origin(self):
        self.charge_after_a_backup_with_no_origin(KEY)
        self.move()
        self.allow_calls()
        self.assert_doubts(KEY)
        self.cluster.run("calls", "shop", "--accept-keys")
        self.assertEqual(self.charge(2, {"Idempotency-Key": "order-2"}).status, 200)

    def test_a_fast_uuid7_outlasts_a_short_lifetime_and_a_move(self):
        key = uuid7(ahead=240)
        self.charge_after_a_backup_with_no_origin(key, "--key-lifetime=3s")
        self.allow_calls()
        wait_until("ordinary keys are taken", lambda: not self.cluster.report("calls", "shop")["doubts_keys"])
        self.move()
        self.assert_doubts(key)
        self.assertEqual(self.charge(2, KEY).status, 200)

    def test_no_calendar_ends_the_doubt_of_a_continuation(self):
        self.charge_after_a_backup_with_no_origin(KEY)
        self.allow_calls()
        self.cluster.run("stop", "shop", "--yes")
        self.cluster.kill("c1", "g1", "h1", "h2", "h3")
        with mock.patch.dict(os.environ, LD_PRELOAD=str(BUILD / "tests/cluster/libcalendar_ahead.so")):
            self.cluster.up()
        self.replace()
        self.assert_doubts(KEY)
