"""A cluster goes from one release to the next, node by node, across a change of format."""

import json
import os
import pathlib
import signal

from harness import BUILD, ClusterTest, Outside, fresh_key, request, wait_until, wasm
from links import Etcd
from marks import quiet

# A real build of an earlier commit may be given instead.
LAST_RELEASE = pathlib.Path(os.environ.get("TERCET_LAST_RELEASE", BUILD / "last-release"))
SECOND_RELEASE = BUILD / "second-release"
TRANSFER = json.dumps({"from": 0, "to": 1, "amount": 5})
CRASH = json.dumps({"crash": 1})
NEWEST_FORMAT = 4


class RollingUpgrade(ClusterTest):
    OLD_BUILD, OLD_FORMAT = LAST_RELEASE, NEWEST_FORMAT - 1
    CRASHES_COUNTED = 2

    def setUp(self):
        self.start(nodes_build=self.OLD_BUILD, hosts=7, gateways=2, controllers=2)
        self.cluster.deploy("quiet", "payments", "--env=MAY_CRASH=1", "--on=h1,h6,h7")

    def restart(self, node, build):
        self.cluster.kill(node, how=signal.SIGTERM)
        self.cluster.up(nodes_build=build)
        self.cluster.await_whole()

    def restart_under_load(self, nodes, build):
        for node in nodes:
            self.restart(node, build)
            self.load.await_replies(count=50)

    def crash(self):
        self.assertEqual(self.cluster.insist("quiet", "POST", "/transfer", CRASH, fresh_key()).status, 500)

    def formats(self):
        status = self.cluster.status()
        return {status["format"], *(guest["format"] for guest in status["guests"])}

    @quiet
    def test_under_load_it_is_rolled_back_halfway_and_then_completed(self):
        self.start_load(["h1,h2,h3", "h1,h4,h5", "h2,h4,h6"])
        key = fresh_key()
        paid = self.cluster.insist("quiet", "POST", "/transfer", TRANSFER, key)
        half, rest = ["c1", "g1", "h1", "h2", "h6"], ["c2", "g2", "h3", "h4", "h5", "h7"]

        self.restart_under_load(half, BUILD)
        self.crash()
        self.assertIn("c2 g2 h3 h4 h5 h7", self.cluster.run("status").stdout)
        self.restart_under_load(reversed(half), self.OLD_BUILD)

        self.restart_under_load(half + rest[:-1], BUILD)
        self.assertEqual(self.formats(), {self.OLD_FORMAT})
        self.restart_under_load(rest[-1:], BUILD)
        wait_until("all is in the new format", lambda: self.formats() == {NEWEST_FORMAT})

        # What only the new format holds outlives the hosts, so the snapshots have been migrated.
        self.crash()
        self.restart_under_load(["h1", "h6", "h7"], BUILD)
        wait_until("the crash is counted", lambda: self.cluster.guest("quiet")["crashes"] == self.CRASHES_COUNTED)
        self.assertEqual(self.cluster.insist("quiet", "POST", "/transfer", TRANSFER, key).body, paid.body)
        self.assertEqual({guest["divergences"] for guest in self.cluster.status()["guests"]}, {0})
        self.verify(max_pause="2s")

    def test_afterwards_guests_keep_their_costs_and_the_last_release_is_refused(self):
        self.cluster.down()
        self.cluster.up()
        wait_until("all is in the new format", lambda: self.formats() == {NEWEST_FORMAT})
        self.cluster.deploy("new", "probe")
        self.assertEqual([self.cluster.guest(name)["clock_format"] for name in ("quiet", "new")],
                         [self.OLD_FORMAT, NEWEST_FORMAT])
        self.cluster.run("upgrade", "quiet", wasm("payments"))
        self.assertEqual(self.cluster.guest("quiet")["clock_format"], NEWEST_FORMAT)

        for node in ("c2", "g2", "h1"):
            self.cluster.kill(node)
            with self.assertRaisesRegex(AssertionError, f"uses format {NEWEST_FORMAT}|another release"):
                self.cluster.up(nodes_build=self.OLD_BUILD)
            self.cluster.ended.add(node)
            self.cluster.up()
        self.assertEqual(self.cluster.insist("quiet", "GET", "/total").status, 200)


class CallingGuests(ClusterTest):
    def test_one_that_has_calls_open_takes_the_new_format_and_can_then_declare_its_partner(self):
        cluster, keys = self.start(nodes_build=LAST_RELEASE, hosts=3), []
        bank = self.enterContext(Outside(is_held=lambda path, key, _: keys.append(key) or path == "/slow"))
        cluster.deploy("shop", "dialler", f"--env=ORIGIN={bank.origin}", "--env=CALLS=1000000", "--allow-call", bank.origin)
        cluster.insist("shop", "POST", "/dial")
        for node in ("c1", "h1", "g1", "h2", "h3", "h1"):
            if node == "h3":
                self.assertRefused(cluster.run("upgrade", "shop", "--idempotent-origin", bank.origin, check=False), "format")
            cluster.kill(node)
            cluster.up()
            cluster.await_whole()
            wait_until("it calls on", lambda made=len(keys): len(keys) > made + 200)
        wait_until("it has the new format", lambda: cluster.guest("shop")["format"] == NEWEST_FORMAT)
        cluster.run("upgrade", "shop", "--idempotent-origin", bank.origin)
        self.assertEqual(cluster.guest("shop")["divergences"], 0)
        sent = list(keys)
        self.assertEqual(len(set(sent)), len(sent))


class SettingsHalfway(ClusterTest):
    def test_a_new_limit_empties_no_memory_unasked_before_the_format_has_risen(self):
        cluster = self.start(nodes_build=LAST_RELEASE, hosts=3)
        cluster.deploy("shop")
        cluster.kill("c1", how=signal.SIGTERM)
        cluster.up()
        self.assertRefused(cluster.run("upgrade", "shop", "--rate-limit=100", check=False), "--discard-memory")
        cluster.run("upgrade", "shop", "--rate-limit=100", "--discard-memory")


class NewerBackups(ClusterTest):
    def test_they_are_refused_until_the_cluster_has_their_format(self):
        newer, key = self.start(hosts=3), fresh_key() | {"Authorization": "Bearer ours"}
        newer.deploy("shop")
        paid = newer.insist("shop", "POST", "/transfer", TRANSFER, key)
        path = newer.folder / "shop.backup"
        newer.run("backup", "shop", path)

        older = self.start(nodes_build=LAST_RELEASE, hosts=3)
        for node in ("c1", "g1"):
            self.assertRefused(older.run("restore", "shop", path, check=False), f"format {NEWEST_FORMAT}")
            older.kill(node, how=signal.SIGTERM)
            older.up()
        older.down()
        older.up()
        wait_until("it has the new format", lambda: older.status()["format"] == NEWEST_FORMAT)
        older.run("restore", "shop", path)
        self.assertEqual(older.insist("shop", "POST", "/transfer", TRANSFER, key).body, paid.body)


class CallersTokensOfOldGuests(ClusterTest):
    def test_repeats_get_their_replies_after_the_check_is_turned_on_replaced_and_turned_off(self):
        cluster = self.start(nodes_build=SECOND_RELEASE, hosts=3)
        url = cluster.deploy("shop", "probe")
        keys, replies = {}, {}

        def ask(name, token):
            bearer = {"Authorization": f"Bearer {token}"} if token else {}
            return cluster.insist("shop", "POST", "", headers=keys.setdefault(name, fresh_key()) | bearer)

        def check(token):
            for name, reply in replies.items():
                with self.subTest(first_try=name, token=token):
                    self.assertEqual(ask(name, token).body, reply.body)
            self.assertProblem(ask("foreign", token), 422)

        replies["in the old format"] = ask("in the old format", "first")
        ask("foreign", "a stranger's")
        cluster.down()
        cluster.up()
        wait_until("it has the new format", lambda: cluster.guest("shop")["format"] == NEWEST_FORMAT)
        replies["in the new format"] = ask("in the new format", "first")

        for token, refused in (("first", "second"), ("second", "first")):
            (cluster.folder / "token").write_text(token)
            cluster.run("caller-token", "shop", cluster.folder / "token")
            wait_until("it is checked", lambda bad=refused: request("GET", url, token=bad).status == 401)
            check(token)
            replies[f"under {token}"] = ask(f"under {token}", token)

        cluster.run("upgrade", "shop", "--no-caller-token")
        wait_until("it is not", lambda: request("GET", url).status == 200)
        self.assertEqual(ask("under second", "second").body, replies["under second"].body)
        self.assertProblem(ask("under second", None), 422)

    def test_an_old_reply_can_be_fetched_after_an_upgrade_has_turned_the_check_on(self):
        cluster, ours = self.start(nodes_build=SECOND_RELEASE, hosts=3), fresh_key() | {"Authorization": "bearer  ours"}
        url = cluster.deploy("shop", "probe")
        first = cluster.insist("shop", "POST", "", headers=ours)
        cluster.down()
        cluster.up()
        wait_until("it has the new format", lambda: cluster.guest("shop")["format"] == NEWEST_FORMAT)
        cluster.run("upgrade", "shop", "--caller-token=ours")
        wait_until("it is checked", lambda: request("GET", url).status == 401)
        self.assertEqual(cluster.insist("shop", "POST", "", headers=ours).body, first.body)

    def test_an_old_reply_can_be_fetched_from_a_guest_that_was_restored_in_the_old_format(self):
        cluster, ours, theirs = self.start(nodes_build=SECOND_RELEASE, hosts=3, gateways=2), fresh_key(), fresh_key()
        cluster.deploy("shop", "probe")
        first = cluster.insist("shop", "POST", "", headers=ours | {"Authorization": "Bearer first"})
        cluster.insist("shop", "POST", "", headers=theirs | {"Authorization": "Bearer a stranger's"})
        cluster.run("backup", "shop", cluster.folder / "backup")
        cluster.run("stop", "shop", "--yes")
        cluster.run("restore", "shop", cluster.folder / "backup")
        cluster.down()
        cluster.up()
        wait_until("it has the new format", lambda: cluster.guest("shop")["format"] == NEWEST_FORMAT)

        def ask(url, key, token):
            replies = []
            wait_until("it is taken", lambda: replies.append(request("POST", url, headers=key, token=token))
                       or replies[-1].status not in (401, 503, 504))
            return replies[-1]

        for token in ("first", "second"):
            (cluster.folder / "token").write_text(token)
            cluster.run("caller-token", "shop", cluster.folder / "token")
            for gateway in ("g1", "g2"):
                url = cluster.nodes[gateway]["url"] + "/g/shop"
                wait_until("it is checked", lambda at=url: request("GET", at).status == 401)
                self.assertEqual(ask(url, ours, token).body, first.body)
                self.assertProblem(ask(url, theirs, token), 422)

    def test_an_old_reply_is_left_to_the_next_token_in_a_guest_that_was_restored_in_the_old_format(self):
        cluster, names = self.start(nodes_build=SECOND_RELEASE, hosts=5), ("command", "upgrade")
        ours, theirs, token = fresh_key(), fresh_key(), cluster.folder / "token"

        def ask(name, key, bearer):
            return cluster.insist(name, "POST", "", headers=key | {"Authorization": f"Bearer {bearer}"})

        cluster.deploy("shop", "probe")
        first = ask("shop", ours, "first")
        ask("shop", theirs, "a stranger's")
        cluster.run("backup", "shop", cluster.folder / "backup")
        cluster.run("stop", "shop", "--yes")
        for name in names:
            cluster.run("restore", name, cluster.folder / "backup")
        cluster.down()
        cluster.up()
        wait_until("they have the new format",
                   lambda: all(guest["format"] == NEWEST_FORMAT for guest in cluster.status()["guests"]))

        token.write_text("first")
        cluster.run("caller-token", "command", token)
        cluster.run("upgrade", "upgrade", "--caller-token=first")
        token.write_text("second")
        for name in names:
            with self.subTest(turned_on_by=name):
                cluster.run("caller-token", name, token)
                wait_until("it is checked", lambda guest=name: ask(guest, {}, "second").status == 200
                           and ask(guest, {}, "first").status == 401)
                self.assertEqual(ask(name, ours, "second").body, first.body)
                self.assertProblem(ask(name, theirs, "second"), 422)

    def test_an_old_reply_is_left_to_the_next_token_if_a_restored_guest_was_shown_the_first_with_another_key(self):
        """The check is turned on in the old format, so only a request can bring that token's text."""
        cluster = self.start(nodes_build=SECOND_RELEASE, hosts=5)
        ours, theirs, token = fresh_key(), fresh_key(), cluster.folder / "token"

        def ask(key, bearer):
            return cluster.insist("shop", "POST", "", headers=key | {"Authorization": f"Bearer {bearer}"})

        def change_token(text):
            token.write_text(text)
            cluster.run("caller-token", "shop", token)
            wait_until("it is checked", lambda: ask({}, text).status == 200 and ask({}, "wrong").status == 401)

        cluster.deploy("shop", "probe")
        first = ask(ours, "first")
        ask(theirs, "a stranger's")
        cluster.run("backup", "shop", cluster.folder / "backup")
        cluster.run("stop", "shop", "--yes")
        cluster.run("restore", "shop", cluster.folder / "backup")
        change_token("first")
        cluster.down()
        cluster.up()

        places = json.loads((cluster.folder / "layout.json").read_text())["places"]
        etcd = Etcd(next(place["port"] for place in places if place["role"].startswith("e")),
                    cluster.folder / "credentials/nodes/c1")
        wait_until("etcd has its secret", lambda: etcd.record("/tercet/state/routes/guests/shop").get("key_seed"))
        cluster.deploy("later", "probe")  # A gateway that serves this has read that record too.

        self.assertEqual(ask(fresh_key(), "first").status, 200)
        change_token("second")
        repeat = ask(ours, "second")
        self.assertEqual((repeat.status, repeat.body), (200, first.body))
        self.assertProblem(ask(theirs, "second"), 422)

    def test_an_old_reply_is_left_to_the_next_token_though_no_request_has_shown_the_first(self):
        cluster, names = self.start(nodes_build=SECOND_RELEASE, hosts=7), ("command", "upgrade", "restore")
        ours, theirs, token = fresh_key(), fresh_key(), cluster.folder / "token"

        def ask(name, key, bearer):
            return cluster.insist(name, "POST", "", headers=key | {"Authorization": f"Bearer {bearer}"})

        replies = {}
        for name in names:
            cluster.deploy(name, "probe")
            replies[name] = ask(name, ours, "first").body
            ask(name, theirs, "a stranger's")
        cluster.run("backup", "restore", cluster.folder / "backup")
        cluster.run("stop", "restore", "--yes")
        cluster.down()
        cluster.up()
        wait_until("they have the new format",
                   lambda: all(guest["format"] == NEWEST_FORMAT for guest in cluster.status()["guests"]))

        token.write_text("first")
        cluster.run("caller-token", "command", token)
        cluster.run("upgrade", "upgrade", "--caller-token=first")
        cluster.run("restore", "restore", cluster.folder / "backup", "--caller-token=first")
        token.write_text("second")
        for name in names:
            with self.subTest(turned_on_by=name):
                cluster.run("caller-token", name, token)
                wait_until("it is checked", lambda guest=name: ask(guest, {}, "second").status == 200
                           and ask(guest, {}, "first").status == 401)
                self.assertEqual(ask(name, ours, "second").body, replies[name])
                self.assertProblem(ask(name, theirs, "second"), 422)


class RollingUpgradeFromTheFirstFormat(RollingUpgrade):
    OLD_BUILD, OLD_FORMAT = BUILD / "first-release", 1
    CRASHES_COUNTED = 1  # That format does not count the one before the upgrade.
