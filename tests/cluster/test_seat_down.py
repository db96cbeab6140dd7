"""A replica is down, no host can take its place, and inputs wait."""

import subprocess
import time

from harness import TERCET, ClusterTest, Outside, fresh_key, request, wait_until

SAVE = {"Prefer": "respond-async"}
TRANSFER = {"from": 0, "to": 1, "amount": 1}


class SeatDown(ClusterTest):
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
            cluster.run("stop", "shop")
        self.assertLess(time.monotonic(), due)

        time.sleep(due + 4 - time.monotonic())
        self.assertTrue(calls, "its call had not left 4 s after it was due")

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
        cluster.run("stop", "shop")
        cluster.run("restore", "shop", backup)
        reply = request("POST", url + "/transfer", TRANSFER, key)
        self.assertEqual((reply.status, reply.headers["Idempotent-Replayed"]), (200, "true"))
