"""Archivers, continuations, and a site that is destroyed under load."""

import concurrent.futures
import itertools
import shutil
import time

import faults
from harness import ClusterTest, fresh_key, request, wait_until
from shops import Shoppers, ShopTest


class Archive(ShopTest):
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
        self.assertEqual([guest["hold"] for guest in cluster.status()["guests"]], ["possible-loss", "none"])
        cluster.run("calls", "shop", "--release")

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

    def test_replacing_a_guest_that_serves_loses_none_of_its_replies(self):
        cluster, replies = self.start(hosts=3), []
        url = cluster.deploy("ledger") + "/transfer"
        transfer = {"from": 0, "to": 1, "amount": 1}
        self.await_archived()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            for _ in range(3):
                restore = pool.submit(cluster.run, "restore", "ledger", "--from-archive", "--replace")
                while not restore.done():
                    key = fresh_key()
                    if (reply := request("POST", url, transfer, key)).status == 200:
                        replies.append((key, reply.body))
                restore.result()
                self.await_archived()
        for key, body in replies:
            again = cluster.insist("ledger", "POST", "/transfer", transfer, key)
            self.assertEqual((again.body, again.headers["Idempotent-Replayed"]), (body, "true"))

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
        cluster.run("restore", "--site", "--accept-loss")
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
        content[-100] ^= 1  # Parity would mend one.
        module.write_bytes(content)
        self.assertRefused(cluster.run("restore", "shop", "--from-archive", check=False), module.name, "damaged")


class Acknowledgements(ClusterTest):
    def test_those_that_leave_late_beside_an_upload_all_leave(self):
        cluster = self.start(hosts=3)
        url = cluster.deploy("shop", "payments", "--archive=all") + "/"
        transfer = {"from": 1, "to": 2, "amount": 1}

        def pay():
            return request("POST", url + "transfer", transfer, fresh_key() | {"Prefer": "respond-async"}).status

        with concurrent.futures.ThreadPoolExecutor(64) as pool:
            for _ in range(12):
                upload = pool.submit(request, "POST", url + "upload", "x" * (2 << 20))
                while concurrent.futures.wait([upload], 0.01).not_done:
                    pool.submit(request, "GET", url + "total")
                burst = []
                for turn in range(24):
                    pool.submit(request, "GET", url + "total")
                    if turn < 8:
                        burst.append(pool.submit(pay))
                    time.sleep(0.01)
                self.assertLessEqual({each.result() for each in burst}, {202, 503})
        wait_until("a payment is acknowledged", lambda: pay() == 202)


class Stops(ShopTest):
    def pay(self):
        """Returns how many payments the ledger has taken."""
        return self.cluster.insist("ledger", "POST", "/transfer", {"from": 0, "to": 1, "amount": 1}).json["seq"]

    def test_a_guest_that_is_stopped_just_after_its_start_or_restore_loses_no_reply(self):
        cluster = self.start(hosts=3, archivers=1)
        cluster.deploy("ledger")
        backup, paid = cluster.folder / "backup", itertools.count(1)
        for source in ("--from-archive", "--from-archive", backup, "--from-archive", "--from-archive"):
            self.assertEqual(self.pay(), next(paid))
            cluster.run("stop", "ledger", "--yes", *(["--backup", backup] if source == backup else []))
            cluster.run("restore", "ledger", source)
        self.assertEqual(self.pay(), next(paid))

    def test_no_stop_deletes_a_guest_whose_archiver_is_down_though_its_gateway_is_lost(self):
        cluster = self.start(hosts=3, gateways=1, archivers=1)
        cluster.deploy("ledger")
        self.await_archived()
        cluster.kill("a1")
        self.assertEqual(self.pay(), 1)
        cluster.kill("g1")
        wait_until("that is noticed", lambda: cluster.guest("ledger")["state"] != "serving")
        self.assertRefused(cluster.run("stop", "ledger", "--yes", check=False), "--force")
        cluster.up()
        self.assertEqual(self.pay(), 2)

    def test_no_stop_deletes_a_stranded_guest_whose_archiver_may_be_behind(self):
        cluster = self.start(hosts=3, gateways=1, archivers=1)
        cluster.deploy("ledger")
        self.await_archived()
        cluster.kill("a1")
        self.assertEqual(self.pay(), 1)
        with faults.cut_off(cluster, "h1", "h2"):
            cluster.kill("g1")
            cluster.up()
            wait_until("it is stranded", lambda: cluster.guest("ledger")["state"] == "recovering")
            self.assertRefused(cluster.run("stop", "ledger", "--yes", check=False), "--force")
        self.assertEqual(self.pay(), 2)

    def test_a_stop_waits_for_what_was_confirmed_while_the_archiver_was_down(self):
        cluster = self.start(hosts=6, archivers=1)
        cluster.deploy("ledger")
        cluster.deploy("other")
        cluster.kill("a1")
        self.assertEqual(self.pay(), 1)
        self.assertRefused(cluster.run("stop", "ledger", "--yes", check=False), "archivers lack", "--force")
        self.assertEqual(self.pay(), 2)
        cluster.run("stop", "other", "--yes", "--force")

        cluster.up()
        cluster.run("stop", "ledger", "--yes")
        cluster.run("restore", "ledger", "--from-archive")
        self.assertEqual(self.pay(), 3)


class Rebuilds(ShopTest):
    def lose_etcd(self):
        self.cluster.kill("e1")
        shutil.rmtree(self.cluster.folder / "etcd")
        (self.cluster.folder / "etcd").mkdir(mode=0o700)

    def test_a_rebuild_that_is_forced_does_not_go_behind_the_archive(self):
        cluster = self.start(hosts=5, archivers=1)
        self.open_shop("shop", "--on=h1,h2,h3")
        guest = cluster.guest("shop")["id"]
        self.charge(1)
        cluster.down()
        shutil.copytree(cluster.data_dir("h3"), cluster.folder / "old-disk")
        cluster.up()
        # The second rebuild leaps past the calendar, from which a third takes its epoch.
        for card in (2, 3):
            cluster.await_whole()
            self.lose_etcd()
            cluster.run("rebuild", "--dir", cluster.folder)
            self.assertEqual(self.charge(card).status, 200)

        self.lose_etcd()
        cluster.down()
        for host in cluster.ids("h") or ("h1", "h2", "h3", "h4", "h5"):
            shutil.rmtree(cluster.data_dir(host))
        shutil.copytree(cluster.folder / "old-disk", cluster.data_dir("h3"))
        cluster.run("rebuild", "--dir", cluster.folder, "--lost=h1,h2", f"--force={guest}")
        key = fresh_key()
        self.assertEqual(self.charge(4, key).status, 200)
        self.assertEqual(len(set().union(*self.bank.keys.values())), 4)
        cluster.run("restore", "shop", "--from-archive", "--replace")
        self.assertEqual((self.charge(4, key).status, len(self.bank.keys[4])), (200, 1))
