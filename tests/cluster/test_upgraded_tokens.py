"""The callers' token of an upgrade counts from its takeover, though no controller is up to record that."""

import concurrent.futures
import subprocess

from harness import TERCET, fresh_key, request, wait_until, wasm
from shops import ShopTest


class UpgradedTokens(ShopTest):
    def check_change_from(self, former):
        cluster = self.start(hosts=3, gateways=2)
        url = self.open_shop("shop", "--gateway=g1", *([f"--caller-token={former}"] if former else []))
        self.bank.held.add(1)
        request("POST", url + "/charge", {"card": 1, "amount": 5}, fresh_key() | {"Prefer": "respond-async"}, token=former)
        wait_until("the bank has a call, which holds the upgrade up", lambda: self.bank.arrivals)
        command = self.enterContext(subprocess.Popen(
            [TERCET, "upgrade", "shop", wasm("mirror"), "--discard-memory", "--caller-token=next", "--cluster", cluster.file],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        self.addCleanup(command.kill)
        wait_until("it is ordered", lambda: all(cluster.metrics(host)["tercet_host_modules"] == 2 for host in cluster.ids("h")))
        cluster.kill("c1")
        self.bank.answering.set()
        wait_until("it has taken over", lambda: request("GET", url + "/echo", token=former).status != 200 and
                   request("GET", url + "/echo", token="next").status == 200)

        key = fresh_key()
        for gateway in ("g1", "g2"):
            echo = f"{cluster.nodes[gateway]['url']}/g/shop/echo"
            reply = request("GET", echo, None, key, token="next")
            self.assertEqual((reply.status, "Idempotent-Replayed" in reply.headers), (200, gateway == "g2"))
            self.assertNotIn("next", str(reply.headers) + reply.body.decode())
            for wrong in (None, former, "guessed"):
                self.assertProblem(request("GET", echo, None, key, token=wrong), 401)
        cluster.up()
        wait_until("etcd knows", lambda: cluster.guest("shop")["revision"] == 1)
        self.assertIn("Idempotent-Replayed", request("GET", url + "/echo", None, key, token="next").headers)

    def test_a_first_token(self):
        self.check_change_from(None)

    def test_another_token(self):
        self.check_change_from("former")

    def test_no_stranger_whom_an_upgrade_holds_reaches_the_program_that_has_a_token(self):
        cluster = self.start(hosts=3)
        url = self.open_shop("shop")
        self.bank.held.add(1)
        self.charge(1, fresh_key() | {"Prefer": "respond-async"})
        wait_until("the bank has a call, which holds the upgrade up", lambda: self.bank.arrivals)
        with concurrent.futures.ThreadPoolExecutor(64) as pool:
            upgrade = pool.submit(cluster.run, "upgrade", "shop", wasm("mirror"), "--discard-memory", "--caller-token=next")
            asked = []

            def is_one_held():
                asked.append(pool.submit(request, "GET", url + "/echo"))
                return concurrent.futures.wait(asked[-1:], timeout=1).not_done and cluster.guest("shop")["upgrading"]

            wait_until("a request is held", is_one_held)
            self.bank.answering.set()
        upgrade.result()
        self.assertNotIn(200, [each.result().status for each in asked])
        self.assertProblem(asked[-1].result(), 401)
