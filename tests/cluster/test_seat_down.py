"""A replica is down, no host can take its place, and inputs wait."""

import contextlib
import subprocess
import time

from harness import TERCET, ClusterTest, Outside, fresh_key, request, wait_until
from marks import quiet
from notifier_cases import Merchant

SAVE = {"Prefer": "respond-async"}
TRANSFER = {"from": 0, "to": 1, "amount": 1}


class SeatDown(ClusterTest):
    @quiet
    def test_a_timer_fires_while_a_replica_is_down_although_an_input_waits(self):
        calls = []
        issuer = self.enterContext(Outside(is_held=lambda _, key, __: calls.append(key)))
        cluster = self.start(hosts=3)

        # The input must come before the timer, however slow the machine is.
        for seconds in (3, 12, 48):
            calls.clear()
            url = cluster.deploy("shop", "renewer", f"--env=ISSUER={issuer.origin}/", "--allow-call", issuer.origin)
            due = time.monotonic() + seconds
            self.assertEqual(request("POST", url, str(seconds)).status, 200)
            cluster.kill("h1")
            wait_until("delivery is paused", lambda: cluster.guest("shop")["state"] == "paused")
            self.assertEqual(request("GET", url, headers=fresh_key() | SAVE).status, 202)
            if time.monotonic() < due - 1:
                break
            cluster.up()
            cluster.run("stop", "shop", "--yes")
        self.assertLess(time.monotonic(), due)

        time.sleep(due + 4 - time.monotonic())
        self.assertTrue(calls, "its call had not left 4 s after it was due")

    def test_a_timer_fires_behind_the_result_of_a_webhook(self):
        merchant = self.enterContext(Merchant())
        cluster = self.start(hosts=3)
        key = cluster.folder / "signing.txt"
        key.write_text("whsec_" + "A" * 32)
        cluster.deploy("shop", "notifier", "--restart-on-crash", "--env=VERSION=1", f"--secret=signing={key}",
                       f"--env=HOOKS={merchant.origin}/hook", "--allow-call", merchant.origin)
        self.assertEqual(cluster.insist("shop", "POST", "/send", f"{merchant.origin}/held").status, 200)
        wait_until("the merchant has it", lambda: merchant.posts)
        self.assertEqual(cluster.insist("shop", "POST", "/set", "later 4000").status, 200)
        cluster.kill("h1")
        wait_until("delivery is paused", lambda: cluster.guest("shop")["state"] == "paused")
        merchant.answering.set()
        merchant.await_post("later fired")

        cluster.up()
        cluster.await_whole()
        self.assertEqual(cluster.insist("shop", "POST", "/get", "later").body, b"1")
        self.assertEqual(cluster.insist("shop", "POST", "/failed").body, b"")

    def test_a_guest_with_two_seats_is_backed_up(self):
        cluster = self.start(hosts=3)
        url = cluster.deploy("shop")
        backup = cluster.folder / "backup"
        key = fresh_key()
        cluster.kill("h3")
        wait_until("it is paused", lambda: cluster.guest("shop")["state"] == "paused")
        self.assertEqual(request("POST", url + "/transfer", TRANSFER, key | SAVE).status, 202)
        subprocess.run([TERCET, "backup", "shop", backup, "--cluster", cluster.file], timeout=10, check=True)

        cluster.up()
        cluster.run("stop", "shop", "--yes")
        cluster.run("restore", "shop", backup)
        reply = request("POST", url + "/transfer", TRANSFER, key)
        self.assertEqual((reply.status, reply.headers["Idempotent-Replayed"]), (200, "true"))


class TwoDisksAreLostMeanwhile(ClusterTest):
    BODY = b"x" * 900_000

    def lose_the_third_seat(self, **flags):
        cluster = self.start(hosts=3, **flags)
        cluster.deploy("shop", "probe")
        for _ in range(30):
            self.assertEqual(cluster.insist("shop", "POST", "", self.BODY).status, 200)
        cluster.kill("h3")

    def park_much(self):
        cluster = self.cluster
        bodies = iter([self.BODY] * 80)  # Fewer than can be parked.
        self.saved = []

        def save_more_until_both_hosts_have_stored_much():
            key, sent = fresh_key(), next(bodies, b"x")
            self.assertEqual(cluster.insist("shop", "POST", "", sent, key | SAVE).status, 202)
            self.saved.append((sent, key))
            return all(sum(file.stat().st_size for file in cluster.data_dir(host).glob("snapshot-*")) > 30 << 20
                       for host in ("h1", "h2"))

        wait_until("the log has passed a checkpoint", save_more_until_both_hosts_have_stored_much)

    def lose_two_disks(self):
        self.cluster.kill("h1", "h2")
        for folder in (self.cluster.data_dir("h1"), self.cluster.data_dir("h2")):
            for file in [*folder.glob("log-*"), *folder.glob("snapshot-*")]:
                file.unlink()
        self.cluster.up()

    def assertAllSavedAreDelivered(self):
        self.assertEqual(self.cluster.insist("shop", "POST", "").status, 200)
        for sent, key in self.saved:
            reply = self.cluster.insist("shop", "POST", "", sent, key)
            self.assertEqual((reply.status, reply.headers["Idempotent-Replayed"]), (200, "true"))

    def test_a_gateway_that_lives_on_has_all_that_was_saved(self):
        self.lose_the_third_seat()
        self.park_much()
        self.lose_two_disks()
        self.cluster.await_whole()
        self.assertAllSavedAreDelivered()

    def strand_the_gateway_and_recover(self, archivers):
        """The backup has the two seats cut their logs before anything is parked, so no new gateway gets that part."""
        self.lose_the_third_seat(archivers=archivers)
        cluster = self.cluster
        wait_until("it is paused", lambda: cluster.guest("shop")["state"] == "paused")
        cluster.run("backup", "shop", cluster.folder / "shop.backup")
        self.park_much()
        cluster.kill("g1")
        cluster.up()
        self.assertEqual(cluster.insist("shop", "POST", "", b"x", fresh_key() | SAVE).status, 202)
        self.lose_two_disks()

        def needs_no_force():
            """With archivers, the new gateway at times has enough of the log to fill the seats unasked."""
            guest = cluster.guest("shop")
            with contextlib.suppress(TimeoutError):
                return archivers and guest["state"] == "serving" and request("POST", guest["url"], timeout=5).status == 200
            return False
        wait_until("it is forced",
                   lambda: cluster.run("recover", "shop", "--force", check=False).returncode == 0 or needs_no_force())

    def test_a_recovery_that_is_forced_under_a_stranded_gateway_needs_no_restart(self):
        self.strand_the_gateway_and_recover(archivers=0)
        wait_until("it serves", lambda: self.cluster.guest("shop")["state"] == "serving", 10)

    def test_the_archive_has_all_that_was_saved_though_the_gateway_changed(self):
        self.strand_the_gateway_and_recover(archivers=3)
        self.assertAllSavedAreDelivered()
