"""Bugs of the protocol that are still open."""

import time

from harness import ClusterTest, Outside, request, wait_until
from open_bugs import demand, open_bug


class OpenBugs(ClusterTest):
    @open_bug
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
            self.assertEqual(request("GET", url, headers={"Prefer": "respond-async", "Idempotency-Key": "k"}).status, 202)
            if time.monotonic() < due - 1:
                break
            cluster.up()
            cluster.run("stop", "shop")
        self.assertLess(time.monotonic(), due)

        time.sleep(due + 4 - time.monotonic())
        demand(calls, "its call had not left 4 s after it was due")
