"""The callers' token of an upgrade counts from its takeover, though no controller is up to record that."""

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
