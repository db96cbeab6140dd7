"""Forks and their review, and `tercet stop --backup`."""

import concurrent.futures
import datetime
import json
import shutil
import signal

from harness import fresh_key, request, tercet, uuid7, wait_until, wasm
from shops import PLANNER, Shoppers, ShopTest


class Forks(ShopTest):
    def post(self, card, key):
        return request("POST", self.cluster.guest("shop")["url"] + "/charge", {"card": card, "amount": 5}, key)

    def test_a_payment_from_after_the_backup_is_not_charged_again_until_the_tenant_accepts_unknown_keys(self):
        cluster = self.start(hosts=3, archivers=0)
        self.open_shop("shop")
        cluster.run("backup", "shop", cluster.folder / "backup")
        key = {"Idempotency-Key": "order-1"}
        self.assertEqual(self.charge(1, key).status, 200)
        cluster.run("stop", "shop", "--yes")

        self.assertIn("tercet calls shop", cluster.run("restore", "shop", cluster.folder / "backup").stdout)
        self.assertEqual((self.post(1, key).status, self.bank.arrivals), (423, [1]))
        self.assertEqual(self.post(3, {}).status, 503)
        self.assertIn("--accept-keys", cluster.run("calls", "shop", "--release").stdout)
        wait_until("a later key is taken", lambda: self.charge(2, uuid7(ahead=298)).status == 200)
        cluster.kill("g1")
        cluster.up()
        for headers in (key, key | {"Prefer": "respond-async"}):
            self.assertEqual((self.charge(1, headers).status, self.bank.arrivals), (423, [1, 2]))
        cluster.run("calls", "shop", "--accept-keys")
        self.assertEqual(self.charge(3).status, 200)

    def test_a_forks_calls_are_sent_or_answered_as_its_tenant_decides(self):
        cluster = self.start(hosts=3, archivers=0)
        self.open_shop("shop", "--env=ATTEMPTS=3")
        keys = {card: {"Idempotency-Key": f"order-{card}"} for card in (1, 2)}
        self.bank.held.update(keys)
        for card, key in keys.items():
            self.post(card, key | {"Prefer": "respond-async"})
        wait_until("the bank has both calls", lambda: len(self.bank.arrivals) == 2)
        cluster.run("backup", "shop", cluster.folder / "backup")
        cluster.run("stop", "shop", "--yes")
        self.bank.answering.set()

        cluster.run("restore", "shop", cluster.folder / "backup")
        wait_until("both are held", lambda: cluster.report("calls", "shop")["held"] == 2)
        numbers = {json.loads(call["body"])["card"]: str(call["number"]) for call in cluster.report("calls", "shop")["calls"]}
        self.assertRefused(cluster.run("calls", "shop", "--release", check=False), "2 calls are still held")
        self.assertRefused(cluster.run("calls", "shop", "--send", "99", check=False), "no call of that number")
        self.assertEqual(len(self.bank.arrivals), 2)

        cluster.run("calls", "shop", "--send", numbers[1])
        cluster.run("calls", "shop", "--answer", numbers[2], "--status", "200")
        cluster.run("calls", "shop", "--release")
        self.assertEqual([self.charge(card, key).status for card, key in keys.items()], [200, 200])
        self.assertEqual(self.bank.arrivals[2:], [1])

    def test_hundreds_of_held_calls_are_decided_in_a_few_commands(self):
        cluster = self.start(hosts=3, archivers=1, tenant_call=self.bank.origin)
        url = cluster.deploy("shop", "biller", "--tenant=ann", f"--env=BANK={self.bank.origin}/", "--allow-call", self.bank.origin)
        cluster.kill("a1")  # So that no call leaves.
        self.assertEqual(request("POST", url + "/bill", "600").body, b"0 0 1")
        backup, token, file = (cluster.folder / name for name in ("backup", "ann.json", "decisions"))
        cluster.run("backup", "shop", backup)
        cluster.run("stop", "shop", "--yes", "--force")
        cluster.up()
        cluster.run("restore", "shop", backup)
        cluster.run("token", "ann", "--out", token)

        def calls(*arguments, check=True):
            return tercet("calls", "shop", *arguments, "--json", "--cluster", token, check=check)
        wait_until("all are held", lambda: json.loads(calls().stdout)["held"] == 600)
        number = {json.loads(call["body"])["card"]: call["number"] for call in json.loads(calls("--all").stdout)["calls"]}
        for wrong, words in ((f"{number[1]},9999", "no call of that number"), ("9-5", "1,5-9"), (f"all,{number[7]}", "twice")):
            self.assertRefused(calls("--send", wrong, check=False), words)
        file.write_text("".join(json.dumps({"number": number[card]} | ({"status": 402, "body": f"no {card}"} if card > 5 else {})) + "\n"
                                for card in range(400, 0, -1)), encoding="utf-8-sig", newline="\r\n")
        calls("--decisions", file)
        calls("--send", f"{number[401]},{number[402]}-{number[404]}")
        calls("--answer=all", "--status=200")
        calls("--accept-keys")
        self.assertEqual(cluster.insist("shop", "POST", "/", None, uuid7()).body, b"205 395 2")
        self.assertEqual(sorted(self.bank.arrivals), [1, 2, 3, 4, 5, 401, 402, 403, 404])

    def test_a_backup_with_a_password_shows_nothing_and_needs_that_password(self):
        cluster = self.start(hosts=3, archivers=0)
        self.open_shop("shop", "--env=SECRET=sk-live-1234567")
        first = self.charge(1, key := fresh_key())
        backup, password, wrong = (cluster.folder / name for name in ("backup", "password", "wrong"))
        password.write_text("open sesame\n")
        wrong.write_text("open barley\n")
        for command in (["backup", "shop"], ["stop", "shop", "--yes", "--backup"]):
            cluster.run(*command, backup, "--password-file", password)
            self.assertNotIn(b"sk-live", backup.read_bytes())
        self.assertRefused(cluster.run("restore", "shop", backup, check=False), "--password-file")
        self.assertRefused(tercet("run", backup, "--password-file", wrong, check=False), "password is wrong")

        password.write_text("open sesame\r\n", encoding="utf-8-sig")
        cluster.run("restore", "shop", backup, "--continue", "--password-file", password)
        self.assertEqual((self.charge(1, key).body, self.bank.arrivals), (first.body, [1]))

    def test_a_guest_that_was_stopped_into_a_backup_continues_with_no_review(self):
        cluster = self.start(hosts=3, archivers=0)
        self.open_shop("shop")
        self.stop_onto_a_full_disk("shop")
        key = fresh_key()
        self.assertEqual(self.charge(1, key).status, 200)

        cluster.run("stop", "shop", "--yes", "--backup", cluster.folder / "backup")
        cluster.run("restore", "shop", cluster.folder / "backup", "--continue")
        self.assertEqual((self.charge(1, key).status, self.bank.arrivals), (200, [1]))

    def test_a_stop_into_a_backup_under_load_leaves_no_outcome_unknown(self):
        cluster = self.start(hosts=3, archivers=0)
        with Shoppers({"shop": self.open_shop("shop", bank_honours_keys=False)}) as shoppers:
            wait_until("the shop is busy", lambda: len(shoppers.replies) > 10)
            cluster.run("stop", "shop", "--yes", "--backup", cluster.folder / "backup")
        cluster.run("restore", "shop", cluster.folder / "backup", "--continue")
        for card, (_, key) in shoppers.sent.items():
            self.assertEqual((self.charge(card, key).status, self.bank.arrivals.count(card)), (200, 1))

    def test_a_bad_release_is_undone_by_going_back_to_before_it(self):
        cluster = self.start(hosts=3, archivers=1)
        self.open_shop("shop", "--retention-hours=1")
        module, key = cluster.guest("shop")["module"], fresh_key()
        self.charge(1, key)
        before = datetime.datetime.now(datetime.timezone.utc).isoformat()
        cluster.run("upgrade", "shop", wasm("payments"), "--force")

        self.assertRefused(cluster.run("restore", "shop", "--until", "30m", "--replace", check=False), "as of that time")
        self.assertEqual(cluster.guest("shop")["state"], "serving")
        cluster.run("restore", "shop", "--until", before, "--replace")
        self.assertEqual((cluster.guest("shop")["module"], self.post(1, key).status), (module, 423))
        cluster.run("calls", "shop", "--release")
        self.assertEqual(self.charge(1, key).headers["Idempotent-Replayed"], "true")

    def test_a_forced_restore_from_one_archiver_awaits_review(self):
        cluster = self.start(hosts=3, archivers=3)
        self.open_shop("shop")
        self.await_archived()
        cluster.run("stop", "shop", "--yes")
        cluster.kill("a1", "a2")
        self.assertRefused(cluster.run("restore", "shop", "--from-archive", "--force", check=False), "empty folders")
        for archiver in ("a1", "a2"):
            shutil.rmtree(cluster.folder / "archive" / archiver)
        cluster.up()
        self.assertRefused(cluster.run("restore", "shop", "--from-archive", check=False), "1 of the 3 archivers")
        self.assertTrue(cluster.report("restore", "shop", "--from-archive", "--force")["awaits_review"])


class LostGateways(ShopTest):
    """The bank ignores keys, so no call may be sent again."""

    def begin_charges(self, *cards):
        self.start(hosts=3, gateways=2)
        url = self.open_shop("shop", "--env=ATTEMPTS=1", bank_honours_keys=False)
        keys = {card: fresh_key() for card in cards}
        self.bank.held.update(cards)
        for card, key in keys.items():
            request("POST", url + "/charge", {"card": card, "amount": 5}, key | {"Prefer": "respond-async"})
            wait_until("the bank has the call", lambda card=card: card in self.bank.arrivals)
        return keys

    def held_calls(self):
        listed = self.cluster.run("calls", "shop", "--json", check=False)
        return json.loads(listed.stdout) if listed.returncode == 0 else {}

    def kill_gateway(self, then_held):
        lost = self.cluster.guest("shop")["gateway"]
        self.cluster.kill(lost)
        wait_until("another gateway holds the calls", lambda: self.held_calls().get("held") == then_held)
        self.cluster.up()

    def test_a_held_call_is_sent_by_the_next_gateway_but_never_a_second_time(self):
        keys = self.begin_charges(1, 2)
        cluster = self.cluster
        cluster.run("backup", "shop", cluster.folder / "backup")
        cluster.run("stop", "shop", "--yes")
        self.bank.held.remove(1)
        cluster.run("restore", "shop", cluster.folder / "backup")
        wait_until("both calls are held", lambda: self.held_calls().get("held") == 2)

        cluster.run("calls", "shop", "--send", 2)
        wait_until("the bank has it", lambda: len(self.bank.arrivals) == 3)
        self.kill_gateway(then_held=2)
        for number in (1, 2):
            cluster.run("calls", "shop", "--send", number)
        wait_until("it is released", lambda: cluster.run("calls", "shop", "--release", check=False).returncode == 0)
        self.assertEqual([self.charge(card, key).status for card, key in keys.items()], [200, 502])
        self.assertEqual(self.bank.arrivals[2:], [2, 1])

    def test_a_stop_into_a_backup_gets_the_result_of_a_call_whose_gateway_is_stopped(self):
        keys = self.begin_charges(1)
        cluster = self.cluster
        with concurrent.futures.ThreadPoolExecutor() as pool:
            stop = pool.submit(cluster.run, "stop", "shop", "--yes", "--backup", cluster.folder / "backup")
            wait_until("its calls are held", lambda: self.held_calls().get("hold") == "stopping")
            first = cluster.guest("shop")["gateway"]
            cluster.send(signal.SIGTERM, first)
            wait_until("the guest has moved", lambda: cluster.guest("shop")["gateway"] != first)
            self.bank.answering.set()
            cluster.await_exit(first)
            stop.result()
        cluster.run("restore", "shop", cluster.folder / "backup", "--continue")
        self.assertEqual((self.charge(1, keys[1]).status, self.bank.arrivals), (200, [1]))


class Moves(ShopTest):
    def test_a_timers_call_that_is_held_for_the_stop_is_sent_after_the_restore(self):
        cluster, keys = self.start(hosts=3), []
        self.bank.is_held = lambda _, key, __: keys.append(key)
        url = cluster.report("deploy", "shop", PLANNER, f"--env=ISSUER={self.bank.origin}", "--env=AGAIN=0",
                             "--allow-call", self.bank.origin)["url"]
        request("POST", url + "/plan", "0 A")
        cluster.run("stop", "shop", "--yes", "--backup", cluster.folder / "backup")
        before = len(keys)
        cluster.run("restore", "shop", cluster.folder / "backup", "--continue")
        wait_until("it calls again", lambda: len(keys) > before + 2)

        cluster.admin(cluster.leader(), "PUT", "/v1/guests/shop/review")
        [call] = wait_until("its next call is held", lambda: cluster.report("calls", "shop")["calls"])
        self.assertEqual((len(keys), len(set(keys))), (call["number"] - 1, call["number"] - 1))
