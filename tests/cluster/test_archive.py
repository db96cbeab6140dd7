"""Archivers, continuations, and a site that is destroyed under load."""

import collections
import concurrent.futures
import datetime
import http.client
import itertools
import json
import os
import shutil
import signal
import threading

from harness import ClusterTest, Outside, fresh_key, is_running, request, wait_until, wasm


class Bank(Outside):
    """Remembers the keys under which each card was charged. It holds the answers for `held` cards."""

    def __init__(self):
        super().__init__(self.note)
        self.keys = collections.defaultdict(set)
        self.held = set()
        self.arrivals = []

    def note(self, _, key, body):
        card = json.loads(body)["card"]
        self.keys[card].add(key)
        self.arrivals.append(card)
        return card in self.held


class Shoppers:
    """Each charges one card after another, until the `with` ends."""

    def __init__(self, urls):
        self.cards = itertools.count(1)
        self.sent = {}  # By card: the guest's name and the key.
        self.replies = {}
        self.ending = threading.Event()
        self.threads = [threading.Thread(target=self.shop, args=each) for each in 3 * list(urls.items())]

    def shop(self, name, url):
        while not self.ending.is_set():
            card, key = next(self.cards), fresh_key()
            self.sent[card] = name, key
            try:
                reply = request("POST", url + "/charge", {"card": card, "amount": 5}, key, timeout=5)
            except (OSError, http.client.HTTPException):
                self.ending.wait(0.1)
                continue
            if reply.status == 200:
                self.replies[card] = reply.body

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.ending.set()
        for thread in self.threads:
            thread.join()


class ShopTest(ClusterTest):
    def setUp(self):
        self.bank = self.enterContext(Bank())

    def open_shop(self, name, *flags, bank_honours_keys=True):
        flags += ("--idempotent-origin", self.bank.origin) if bank_honours_keys else ()
        return self.cluster.deploy(name, "checkout", f"--env=ISSUER_URL={self.bank.origin}/",
                                   "--env=TIMEOUT_MS=60000", "--allow-call", self.bank.origin, *flags)

    def charge(self, card, key=None, name="shop"):
        return self.cluster.insist(name, "POST", "/charge", {"card": card, "amount": 5}, key)

    def await_archived(self):
        wait_until("every archiver has caught up", lambda: all(
            guest["state"] == "serving" and guest["archive"]["archivers"] and not guest["archive"]["behind"]
            for guest in self.cluster.status()["guests"]))


class Archive(ShopTest):
    def destroy_site(self):
        """All but the archivers' folders and the operator's credentials."""
        cluster = self.cluster
        pids = [json.loads(file.read_text())["pid"] for file in (cluster.folder / "run").iterdir()]
        cluster.ended.update(cluster.ids(""))
        for pid in filter(is_running, pids):
            os.kill(pid, signal.SIGKILL)
        wait_until("all have ended", lambda: not any(map(is_running, pids)))
        for part in ("hosts", "etcd", "controllers"):
            shutil.rmtree(cluster.folder / part)

    def test_a_site_that_is_destroyed_under_load_loses_no_call_and_makes_none_twice(self):
        cluster = self.start(hosts=7, archivers=3)
        token = cluster.admin(cluster.leader(), "POST", "/v1/tenants/acme/token").json["token"]
        cluster.admin(cluster.leader(), "PUT", "/v1/tenants/acme/quota", {"max_guests": 7})
        quota = cluster.admin(cluster.leader(), "GET", "/v1/tenants/acme/quota").json
        urls = {"shop": self.open_shop("shop"), "strict": self.open_shop("strict", "--archive", "all")}
        self.open_shop("closed")
        cluster.run("stop", "closed", "--yes")
        self.await_archived()

        with Shoppers(urls) as shoppers:
            wait_until("both shops are busy", lambda: all(
                sum(shoppers.sent[card][0] == name for card in list(shoppers.replies)) > 40 for name in urls))
            self.destroy_site()
        shutil.rmtree(cluster.folder / "archive" / "a2")
        cluster.up()
        cluster.run("restore", "--site")

        self.assertEqual([guest["name"] for guest in cluster.status()["guests"]], ["shop", "strict"])
        own = request("GET", cluster.nodes["c1"]["admin_url"] + "/v1/tenants/acme/quota", token=token)
        self.assertEqual(own.json, quota)
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            again = pool.map(lambda card: self.charge(card, *reversed(shoppers.sent[card])), shoppers.sent)
        for card, reply in zip(shoppers.sent, again):
            self.assertEqual((reply.status, len(self.bank.keys[card])), (200, 1), f"card {card}")
            if shoppers.sent[card][0] == "strict" and card in shoppers.replies:
                self.assertEqual((reply.body, reply.headers["Idempotent-Replayed"]), (shoppers.replies[card], "true"))
        self.assertIn("0 guests", cluster.run("restore", "--site").stdout)

    def test_a_continuation_finishes_the_call_that_was_open(self):
        cluster = self.start(hosts=3, archivers=1)
        url, key = self.open_shop("shop"), fresh_key()
        self.bank.held.add(7)
        request("POST", url + "/charge", {"card": 7, "amount": 5}, key | {"Prefer": "respond-async"})
        wait_until("the bank has the call", lambda: self.bank.keys)

        self.assertRefused(cluster.run("restore", "shop", "--from-archive", check=False), "--replace")
        for _ in range(2):
            cluster.run("restore", "shop", "--from-archive", "--replace")
        self.bank.answering.set()
        self.assertEqual(self.charge(7, key).status, 200)
        self.assertEqual(len(self.bank.keys[7]), 1)

    def test_a_continuation_does_not_repeat_a_call_to_a_bank_that_may_ignore_keys(self):
        cluster = self.start(hosts=3, archivers=1)
        url, key = self.open_shop("shop", "--env=ATTEMPTS=1", bank_honours_keys=False), fresh_key()
        self.bank.held.add(7)
        request("POST", url + "/charge", {"card": 7, "amount": 5}, key | {"Prefer": "respond-async"})
        wait_until("the bank has the call", lambda: self.bank.arrivals)

        cluster.run("restore", "shop", "--from-archive", "--replace")
        self.assertEqual((self.charge(7, key).status, self.bank.arrivals), (502, [7]))

    def test_a_stopped_guest_comes_back_with_its_state_which_no_file_shows(self):
        cluster = self.start(hosts=3, archivers=1)
        self.open_shop("shop", "--env=SECRET=sk-live-1234567", "--archive=all")
        key = fresh_key()
        first = self.charge(4111111111111111, key)
        cluster.run("stop", "shop", "--yes")

        cluster.run("restore", "shop", "--from-archive")
        again = self.charge(4111111111111111, key)
        self.assertEqual((again.body, again.headers["Idempotent-Replayed"]), (first.body, "true"))
        for file in (cluster.folder / "archive" / "a1").iterdir():
            self.assertNotRegex(file.read_bytes(), rb"4111111111111111|sk-live-1234567", file.name)

    def test_calls_wait_while_two_archivers_are_down_and_no_restore_guesses(self):
        cluster = self.start(hosts=3, archivers=3)
        url, key = self.open_shop("shop"), fresh_key()
        self.await_archived()
        cluster.kill("a1")
        self.assertEqual(self.charge(1).status, 200)

        cluster.kill("a2")
        saved = request("POST", url + "/charge", {"card": 2, "amount": 5}, key | {"Prefer": "respond-async"})
        self.assertEqual(saved.status, 202)
        wait_until("the status tells of the lag", lambda: "whose calls wait" in cluster.run("status").stdout)
        self.assertGreater(cluster.metrics("g1")['tercet_guest_archive_lag_seconds{guest="shop"}'], 1)
        self.assertNotIn(2, self.bank.keys)
        self.assertRefused(cluster.run("restore", "shop", "--from-archive", "--replace", check=False),
                           "1 of the 3 archivers")

        shutil.rmtree(cluster.folder / "archive" / "a2")
        cluster.up()
        self.assertEqual(self.charge(2, key).status, 200)
        self.await_archived()

    def test_archivers_that_are_added_take_up_the_guests_that_run(self):
        cluster = self.start(hosts=3, archivers=0)
        self.open_shop("shop")
        key = fresh_key()
        self.charge(1, key)
        cluster.run("backup", "shop", cluster.folder / "backup")  # So that its log is cut.
        self.assertRefused(cluster.run("restore", "shop", "--from-archive", check=False), "no archivers")

        cluster.up(archivers=1)
        self.await_archived()
        cluster.run("restore", "shop", "--from-archive", "--replace")
        self.assertEqual(self.charge(1, key).headers["Idempotent-Replayed"], "true")

    def test_a_token_that_is_withdrawn_while_no_gateway_runs_stays_withdrawn(self):
        cluster = self.start(hosts=3, archivers=1)
        url = self.open_shop("shop", "--caller-token=first")
        self.assertEqual(self.charge(9, fresh_key() | {"Authorization": "Bearer first"}).status, 200)
        cluster.kill("g1")
        stored = cluster.metrics("a1")["tercet_archiver_stored_bytes"]
        cluster.admin(cluster.leader(), "PUT", "/v1/guests/shop/caller-token", {"token": "second"})
        wait_until("the archiver has heard", lambda: cluster.status()["archivers"][0]["bytes"] > stored)
        self.destroy_site()
        cluster.up()
        cluster.run("restore", "--site")
        statuses = [request("POST", url + "/charge", {"card": 1, "amount": 5}, fresh_key(), token).status
                    for token in ("first", "second")]
        self.assertEqual(statuses, [401, 200])

    def test_a_backup_keeps_the_setting_that_replies_wait(self):
        cluster = self.start(hosts=3, archivers=1)
        self.open_shop("shop", "--archive=all")
        backup = cluster.folder / "backup"
        cluster.run("backup", "shop", backup)
        unarchived = self.start(hosts=3, archivers=0)
        self.assertRefused(unarchived.run("restore", "shop", backup, check=False), "--archive calls")
        unarchived.run("restore", "shop", backup, "--archive=calls")

    def test_a_damaged_archive_is_refused_with_the_reason(self):
        cluster = self.start(hosts=3, archivers=1)
        self.open_shop("shop")
        self.charge(1)
        cluster.run("stop", "shop", "--yes")
        [module] = (cluster.folder / "archive" / "a1").glob("blob-*")
        content = bytearray(module.read_bytes())
        content[100] ^= 1
        module.write_bytes(content)
        self.assertRefused(cluster.run("restore", "shop", "--from-archive", check=False), module.name, "damaged")


class Forks(ShopTest):
    def post(self, card, key):
        return request("POST", self.cluster.guest("shop")["url"] + "/charge", {"card": card, "amount": 5}, key)

    def test_a_payment_from_after_the_backup_is_not_charged_again_before_a_review(self):
        cluster = self.start(hosts=3, archivers=0)
        self.open_shop("shop")
        cluster.run("backup", "shop", cluster.folder / "backup")
        key = {"Idempotency-Key": "order-1"}
        self.assertEqual(self.charge(1, key).status, 200)
        cluster.run("stop", "shop", "--yes")

        self.assertIn("tercet calls shop", cluster.run("restore", "shop", cluster.folder / "backup").stdout)
        self.assertEqual((self.post(1, key).status, self.bank.arrivals), (423, [1]))
        self.assertEqual(self.post(3, {}).status, 503)
        cluster.run("calls", "shop", "--release")
        self.assertEqual(self.charge(2).status, 200)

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
        wait_until("the guest has tried both again", lambda: cluster.report("calls", "shop")["held"] == 2)
        numbers = {json.loads(call["body"])["card"]: str(call["number"]) for call in cluster.report("calls", "shop")["calls"]}
        self.assertRefused(cluster.run("calls", "shop", "--release", check=False), "2 calls are still held")
        self.assertRefused(cluster.run("calls", "shop", "--send", "99", check=False), "no call of that number")
        self.assertEqual(len(self.bank.arrivals), 2)

        cluster.run("calls", "shop", "--send", numbers[1])
        cluster.run("calls", "shop", "--answer", numbers[2], "--status", "200")
        cluster.run("calls", "shop", "--release")
        self.assertEqual([self.charge(card, key).status for card, key in keys.items()], [200, 200])
        self.assertEqual(self.bank.arrivals[2:], [1])

    def test_a_guest_that_was_stopped_into_a_backup_continues_with_no_review(self):
        cluster = self.start(hosts=3, archivers=0)
        self.open_shop("shop")
        self.assertRefused(cluster.run("stop", "shop", "--yes", "--backup", cluster.folder / "no" / "folder", check=False))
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
