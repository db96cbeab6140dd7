"""An upgrade changes no callers' token. Its command sets a new one first, and takes one away last."""

import concurrent.futures

from harness import fresh_key, request, wait_until, wasm
from shops import ShopTest
from test_rolling_upgrade import LAST_RELEASE


class UpgradedTokens(ShopTest):
    def hold_an_upgrade(self, pool, former, flag):
        cluster = self.start(hosts=3, gateways=2)
        url = self.open_shop("shop", "--gateway=g1", *([f"--caller-token={former}"] if former else []))
        self.bank.held.add(1)
        request("POST", url + "/charge", {"card": 1, "amount": 5}, fresh_key() | {"Prefer": "respond-async"}, token=former)
        wait_until("the bank has a call, which holds the upgrade up", lambda: self.bank.arrivals)
        upgrade = pool.submit(cluster.run, "upgrade", "shop", wasm("mirror"), "--discard-memory", "--time-limit=60s", flag)
        wait_until("it is ordered", lambda: all(cluster.metrics(host)["tercet_host_modules"] == 2 for host in cluster.ids("h")))
        return upgrade, [f"{cluster.nodes[gateway]['url']}/g/shop/echo" for gateway in ("g1", "g2")]

    def check_change_from(self, former):
        with concurrent.futures.ThreadPoolExecutor() as pool:
            upgrade, urls = self.hold_an_upgrade(pool, former, "--caller-token=next")
            for url in urls:
                for wrong in (None, former, "guessed"):
                    self.assertProblem(request("GET", url, token=wrong), 401)
            self.assertFalse(upgrade.done())
            self.bank.answering.set()
            upgrade.result()
        key = fresh_key()
        for url in urls:
            reply = request("GET", url, None, key, token="next")
            self.assertEqual((reply.status, "Idempotent-Replayed" in reply.headers), (200, url == urls[1]))
            self.assertNotIn("next", str(reply.headers) + reply.body.decode())
            self.assertProblem(request("GET", url, None, key, token=former), 401)

    def test_a_first_token_shuts_strangers_out_before_the_new_program_starts(self):
        self.check_change_from(None)

    def test_another_token_does_too(self):
        self.check_change_from("former")

    def test_a_guest_is_opened_only_after_its_upgrade(self):
        with concurrent.futures.ThreadPoolExecutor() as pool:
            upgrade, (url, _) = self.hold_an_upgrade(pool, "former", "--no-caller-token")
            self.assertProblem(request("GET", url), 401)
            self.bank.answering.set()
            upgrade.result()
        wait_until("it is open", lambda: request("GET", url).status == 200)

    def test_the_last_releases_controller_takes_an_upgrades_token(self):
        cluster = self.start(nodes_build=LAST_RELEASE, hosts=3)
        url = cluster.deploy("shop", "mirror", "--caller-token=former") + "/echo"
        cluster.run("upgrade", "shop", "--caller-token=next")
        wait_until("the new token works", lambda: request("GET", url, token="next").status == 200)

    def test_an_upgrade_that_fails_leaves_the_guest_guarded_and_says_by_which_token(self):
        cluster = self.start(hosts=3)
        url = cluster.deploy("shop", "mirror", "--caller-token=former") + "/echo"
        self.assertRefused(cluster.run("upgrade", "shop", "--mips=0", "--caller-token=next", check=False), "in force all the same")
        self.assertRefused(cluster.run("upgrade", "shop", "--mips=0", "--no-caller-token", check=False), "mips")
        for change in ({"caller_token": "other"}, {"no_caller_token": True}):
            refused = cluster.admin(cluster.leader(), "POST", "/v1/guests/shop/upgrade", change)
            self.assertEqual(refused.status, 400)
            self.assertIn(b"tercet caller-token", refused.body)
        wait_until("the new token works", lambda: request("GET", url, token="next").status == 200)
        self.assertProblem(request("GET", url), 401)
