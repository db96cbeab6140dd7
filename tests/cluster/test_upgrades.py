"""Guests that are given new code or settings, and requests that crash them."""

import concurrent.futures
import hashlib
import json
import shutil

import host_files
from harness import ClusterTest, fresh_key, request, tercet, wait_until, wasm

TRANSFER = json.dumps({"from": 0, "to": 1, "amount": 5})
CRASH = json.dumps({"crash": 1})


class Upgrades(ClusterTest):
    SHARED = {"hosts": 3, "gateways": 2}

    def test_the_ledger_its_keys_and_its_address_outlive_an_upgrade_and_one_that_fails(self):
        url, key = self.deploy("shop"), fresh_key()
        first = request("POST", url + "/transfer", TRANSFER, key)
        failed = self.cluster.run("upgrade", "shop", wasm("mortal"), "--env=DEATH=trap", check=False)
        self.assertRefused(failed, "was not upgraded", "trapped: unreachable as it started", "in _start")
        self.assertRefused(self.cluster.run("upgrade", "shop", __file__, check=False), "module")

        guest = self.cluster.report("upgrade", "shop", wasm("payments"), "--memory-mib=16")
        self.assertEqual((guest["url"], guest["revision"], guest["upgrading"]), (url, 2, False))
        self.assertEqual(request("POST", url + "/transfer", TRANSFER, key).body, first.body)
        self.assertEqual(request("GET", url + "/balance/1").json, {"seq": 2, "balance": 1000005, "held": 0})

    def test_repeats_get_their_replies_after_the_callers_token_is_turned_on_and_off(self):
        url = self.deploy("guarded", "probe")
        before, during = fresh_key(), fresh_key()

        def ask(key, token="secret"):
            return request("POST", url, headers=key, token=token)
        first = ask(before)
        self.cluster.run("upgrade", "guarded", "--caller-token=secret")
        wait_until("the token is checked", lambda: ask(fresh_key(), None).status == 401)
        self.assertEqual(ask(before).body, first.body)
        second = ask(during)
        self.cluster.run("upgrade", "guarded", "--no-caller-token")
        wait_until("it is not", lambda: ask(fresh_key(), None).status == 200)
        self.assertEqual((ask(before).body, ask(during).body), (first.body, second.body))
        self.assertProblem(ask(during, None), 422)

    def test_a_reply_can_be_fetched_after_the_callers_token_is_turned_on_and_then_replaced(self):
        def by_upgrade(name, token):
            self.cluster.run("upgrade", name, f"--caller-token={token}")

        def by_command(name, token):
            (self.cluster.folder / "token").write_text(token)
            self.cluster.run("caller-token", name, self.cluster.folder / "token")

        for name, change in (("upgraded", by_upgrade), ("rotated", by_command)):
            url, key, foreign = self.deploy(name, "probe"), fresh_key(), fresh_key()
            first = request("POST", url, headers=key, token="first")
            request("POST", url, headers=foreign, token="a stranger's")
            for token, refused in (("first", "second"), ("second", "first")):
                change(name, token)
                wait_until("it is checked", lambda url=url, bad=refused: request("GET", url, token=bad).status == 401)
            second = {"Authorization": "Bearer second"}
            self.assertEqual(self.cluster.insist(name, "POST", "", headers=key | second).body, first.body)
            self.assertProblem(self.cluster.insist(name, "POST", "", headers=foreign | second), 422)
            self.cluster.run("stop", name, "--yes")

    def test_force_replaces_a_guest_that_loops_or_is_held(self):
        url = self.deploy("stuck", "spinner", "--mips=1")
        self.cluster.run("upgrade", "stuck", wasm("mortal"), "--force", "--mips=100")
        self.assertProblem(request("POST", url + "/trap"), 502)
        self.assertRefused(self.cluster.run("upgrade", "stuck", check=False), "has halted", "--force")

        self.cluster.run("upgrade", "stuck", "--force")
        wait_until("it serves", lambda: self.cluster.guest("stuck")["state"] == "serving")
        saved = self.cluster.insist("stuck", "POST", "/", headers=fresh_key() | {"Prefer": "respond-async"})
        self.assertEqual(saved.status, 202)

    def test_a_crash_costs_one_request_and_its_trace_outlives_the_gateway(self):
        url, key = self.deploy("shop", "payments", "--env=MAY_CRASH=1", "--gateway=g1"), fresh_key()
        request("POST", url + "/transfer", TRANSFER)
        self.assertProblem(request("POST", url + "/transfer", CRASH, key), 500)
        self.cluster.run("move", "shop", "g2")
        self.assertProblem(self.cluster.insist("shop", "POST", "/transfer", CRASH, key), 500)
        self.assertEqual(self.cluster.insist("shop", "GET", "/total").json, {"seq": 2, "total": 10**9})
        wait_until("the new gateway has the trace",
                   lambda: "in crash_in_mid_transfer" in self.cluster.run("logs", "shop").stdout)

    def test_a_tenant_upgrades_its_own_guests_within_its_limits(self):
        file = self.cluster.folder / "acme.json"
        self.cluster.run("token", "acme", "--out", file)

        def upgrade(*arguments):
            return tercet("upgrade", *arguments, "--cluster", file, check=False)
        self.deploy("theirs", "probe", "--tenant=another", "--timing=none")
        url = self.deploy("own", "probe", "--tenant=acme")
        self.assertRefused(upgrade("theirs"), "no guest named")
        self.assertRefused(upgrade("own", "--memory-mib=513"), "operator")
        self.assertRefused(upgrade("own", "--allow-call=http://localhost:1"), "operator")
        self.assertIn("is upgraded", upgrade("own", "--caller-token=secret").stdout)
        wait_until("callers need the token", lambda: request("GET", url).status == 401)


class UpgradesAmongFaults(ClusterTest):
    def test_every_reply_is_right_while_upgrades_meet_crashes_and_the_loss_of_any_node(self):
        cluster = self.start(hosts=4, gateways=2, controllers=2)
        load = self.start_load(["h1,h2,h3"], "--env=MAY_CRASH=1")
        name = load.guests[0]
        victims = (lambda: cluster.seats(name)[0], lambda: cluster.guest(name)["gateway"], cluster.leader)
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            for number, choose in enumerate(victims, 1):
                victim = choose()
                upgrade = pool.submit(cluster.report, "upgrade", name, wasm("payments"), f"--env=V={number}")
                wait_until("it is ordered", lambda done=upgrade.done: done() or cluster.guest(name)["upgrading"])
                cluster.kill(victim)
                self.assertEqual(upgrade.result()["revision"], number)
                self.assertProblem(cluster.insist(name, "POST", "/transfer", CRASH), 500)
                cluster.up()
                cluster.await_whole()
                load.await_replies()
        cluster.down()
        self.verify()


class TokensWithoutAGateway(ClusterTest):
    def test_a_token_that_came_and_went_while_the_gateway_was_down_leaves_its_replies_to_the_next(self):
        self.start(hosts=3)
        self.cluster.deploy("shop", "probe")
        key, path = fresh_key(), self.cluster.folder / "token"
        first = self.cluster.insist("shop", "POST", "", headers=key | {"Authorization": "Bearer first"})
        self.assertEqual(first.status, 200)
        self.cluster.kill("g1")
        for token in ("first", "second"):
            path.write_text(token)
            self.cluster.run("caller-token", "shop", path)
        self.cluster.up()
        repeat = self.cluster.insist("shop", "POST", "", headers=key | {"Authorization": "Bearer second"})
        self.assertEqual(repeat.body, first.body)
        self.assertProblem(self.cluster.insist("shop", "POST", "", headers=key | {"Authorization": "Bearer first"}), 401)

    def answer_and_turn_the_check_on_without_a_gateway(self, *changes):
        """Returns a function that sees whether a token gets that reply at once, and no stranger's."""
        cluster, ours, theirs = self.start(hosts=3), fresh_key(), fresh_key()

        def ask(key, token):
            return cluster.insist("shop", "POST", "", headers=key | {"Authorization": f"Bearer {token}"})

        def check(token):
            self.assertEqual(ask(ours, token).body, first.body)
            self.assertProblem(ask(theirs, token), 422)

        cluster.deploy("shop", "probe")
        first = ask(ours, "first")
        self.assertEqual((first.status, ask(theirs, "a stranger's").status), (200, 200))
        cluster.kill("g1")
        for token, *flags in (["first"], *changes):
            (cluster.folder / "token").write_text(token)
            cluster.run("caller-token", "shop", cluster.folder / "token", *flags)
        return check

    def test_a_token_that_was_turned_on_without_a_gateway_leaves_its_replies_to_a_restored_guest(self):
        check = self.answer_and_turn_the_check_on_without_a_gateway()
        cluster, backup = self.cluster, self.cluster.folder / "backup"
        cluster.up()
        cluster.await_whole()
        cluster.run("backup", "shop", backup)
        cluster.run("stop", "shop", "--yes")
        cluster.run("restore", "shop", backup, "--caller-token=second")
        check("second")

    def test_it_leaves_them_to_the_first_request_with_a_token_that_overlaps_it(self):
        check = self.answer_and_turn_the_check_on_without_a_gateway(["second", "--overlap"])
        self.cluster.up()
        check("second")

    def test_it_leaves_them_to_the_last_of_many(self):
        check = self.answer_and_turn_the_check_on_without_a_gateway(*([f"token {n}"] for n in range(15)))
        cluster, path = self.cluster, self.cluster.folder / "token"
        path.write_text("one too many")
        self.assertRefused(cluster.run("caller-token", "shop", path, check=False), "16 changes", "--close")
        cluster.run("caller-token", "shop", "--close")
        cluster.up()
        self.assertProblem(cluster.insist("shop", "POST", "", headers={"Authorization": "Bearer token 14"}), 401)
        for number in range(15, 100):
            path.write_text(f"token {number}")
            wait_until("it is taken", lambda: cluster.run("caller-token", "shop", path, check=False).returncode == 0)
        newest = {"Authorization": "Bearer token 99"}
        wait_until("it works", lambda: cluster.insist("shop", "POST", "", headers=newest).status == 200)
        check("token 99")

    def test_it_leaves_them_to_the_next_though_etcd_is_lost(self):
        check = self.answer_and_turn_the_check_on_without_a_gateway(["second"])
        cluster = self.cluster
        written = hashlib.sha256(b"second").hexdigest().encode()
        wait_until("a host has the new token", lambda: written in host_files.plain_log(cluster.data_dir("h1")))
        cluster.kill("e1")
        shutil.rmtree(cluster.folder / "etcd")
        (cluster.folder / "etcd").mkdir(mode=0o700)
        cluster.run("rebuild", "--dir", cluster.folder)
        check("second")
