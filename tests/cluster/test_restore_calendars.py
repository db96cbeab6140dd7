"""One machine's calendar decides nothing in a restore."""

import os
import time
from unittest import mock

from harness import BUILD, PATIENCE, fresh_key, request, wait_until, wasm
from notifier_cases import Merchant
from tills import TillTest


class WrongCalendars(TillTest):
    def put_two_days_ahead(self, *nodes):
        self.cluster.kill(*nodes)
        with mock.patch.dict(os.environ, LD_PRELOAD=str(BUILD / "tests/cluster/libcalendar_ahead.so")):
            self.cluster.up()

    def test_a_fast_leader_fires_no_timer_early(self):
        cluster, merchant = self.start(hosts=3, machines=3, archivers=1), self.enterContext(Merchant())
        cluster.run("deploy", "shop", wasm("notifier"), f"--env=HOOKS={merchant.origin}/hook", "--env=VERSION=1",
                    "--allow-call", merchant.origin)
        self.assertEqual(cluster.insist("shop", "POST", "/set", "late 3600000").status, 200)
        self.put_two_days_ahead("c1")
        cluster.run("restore", "shop", "--from-archive", "--replace")
        cluster.insist("shop", "POST", "/set", "prompt 0")
        wait_until("a timer that is due has fired", lambda: cluster.insist("shop", "POST", "/get", "prompt").body == b"1")
        self.assertNotEqual(cluster.insist("shop", "POST", "/get", "late").body, b"1")

    def test_a_slow_archiver_has_no_old_call_sent_again(self):
        cluster, key = self.start(hosts=3, gateways=1, archivers=1), fresh_key()
        url = self.open_shop("shop", "--key-lifetime=96h")
        self.bank.held.add(1)
        request("POST", url + "/charge", {"card": 1, "amount": 5}, key | {"Prefer": "respond-async"})
        wait_until("the bank has the call", lambda: self.bank.arrivals)
        cluster.run("stop", "shop", "--yes")
        self.bank.held.clear()
        self.put_two_days_ahead("c1", "g1", "h1", "h2", "h3")
        cluster.run("restore", "shop", "--from-archive")
        self.assertEqual((self.charge(1, key).status, self.bank.arrivals), (502, [1]))

    def test_a_slow_archiver_does_not_make_a_restore_go_back_too_little(self):
        cluster = self.start(hosts=3, gateways=1, archivers=1)
        self.put_two_days_ahead("c1", "g1", "h1", "h2", "h3")
        cluster.deploy("till", "payments", "--retention-hours=1", "--rate-limit=100", "--bandwidth-mib=64")
        self.assertEqual(self.pay(), 1)
        time.sleep(2)  # The moment lies clear of both payments.
        moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 2 * 24 * 3600))
        time.sleep(2)
        self.pay()

        def snapshots():
            return cluster.metrics("a1")["tercet_archiver_snapshots_total"]
        before = snapshots()
        wait_until("the archiver has a later snapshot", lambda: cluster.insist(
            "till", "POST", "/nothing", bytes(2 << 20), timeout=PATIENCE) and snapshots() > before, 5 * PATIENCE)
        with mock.patch.dict(os.environ, LD_PRELOAD=str(BUILD / "tests/cluster/libcalendar_ahead.so")):
            cluster.run("restore", "till", "--until", moment, "--replace")
        self.assertEqual(self.pay(), 2)

    def leave_a_call_open(self):
        """Returns the key of its order."""
        self.start(hosts=3, machines=3, gateways=1, archivers=1)
        url, key = self.open_shop("shop", "--key-lifetime=96h"), fresh_key()
        self.bank.held.add(1)
        request("POST", url + "/charge", {"card": 1, "amount": 5}, key | {"Prefer": "respond-async"})
        wait_until("the bank has the call", lambda: self.bank.arrivals)
        return key

    def assert_no_repeat_two_days_later(self, key):
        self.assertEqual(self.bank.arrivals, [1])
        self.bank.held.clear()
        self.put_two_days_ahead("c1", "g1", "h1", "h2", "h3", "a1")
        self.assertEqual((self.charge(1, key).status, self.bank.arrivals), (502, [1]))

    def test_a_continuation_that_starts_late_sends_no_old_call_again(self):
        key, cluster = self.leave_a_call_open(), self.cluster
        cluster.run("stop", "shop", "--yes")
        # The leader tells a gateway of its guests, so a cut from etcd would not keep this one from starting.
        for host in cluster.ids("h"):
            cluster.admin(host, "PUT", "/v1/fault", {"cut_in": True, "cut_out": True, "peers": ["g1"]})
        restore = self.begin("restore", "shop", "--from-archive")
        wait_until("the gateway has the successor", lambda: (cluster.guest("shop") or {}).get("reason"))
        restore.kill()
        self.assert_no_repeat_two_days_later(key)

    def test_nor_does_a_guest_whose_site_was_down_for_days(self):
        self.assert_no_repeat_two_days_later(self.leave_a_call_open())
