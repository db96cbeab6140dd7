"""A cluster goes from one release to the next, node by node, across a change of format."""

import json
import os
import pathlib
import signal

from harness import BUILD, ClusterTest, Outside, fresh_key, wait_until, wasm
from marks import quiet
from shops import PLANNER

# A stand-in for the last release, unless a real build is given.
LAST_RELEASE = pathlib.Path(os.environ.get("TERCET_LAST_RELEASE", BUILD / "last-release"))
TRANSFER = json.dumps({"from": 0, "to": 1, "amount": 5})
CRASH = json.dumps({"crash": 1})
LAST_FORMAT, NEWEST_FORMAT = 5, 6


class RollingUpgrade(ClusterTest):
    def setUp(self):
        self.start(nodes_build=LAST_RELEASE, hosts=7, gateways=2, controllers=2)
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
        half, rest = ["c1", "g1", "h1", "h2", "h6"], [*self.cluster.ids("a"), "c2", "g2", "h3", "h4", "h5", "h7"]

        self.restart_under_load(half, BUILD)
        self.crash()
        behind = " ".join(["c2 g2", *self.cluster.ids("a"), "h3 h4 h5 h7"])
        self.assertIn(behind, self.cluster.run("status").stdout)
        self.restart_under_load(reversed(half), LAST_RELEASE)

        self.restart_under_load(half + rest[:-1], BUILD)
        self.assertEqual(self.formats(), {LAST_FORMAT})
        self.restart_under_load(rest[-1:], BUILD)
        wait_until("all is in the new format", lambda: self.formats() == {NEWEST_FORMAT})

        # What only the new format holds outlives the hosts, so the snapshots have been migrated.
        self.crash()
        self.restart_under_load(["h1", "h6", "h7"], BUILD)
        wait_until("the crash is counted", lambda: self.cluster.guest("quiet")["crashes"] == 2)
        self.assertEqual(self.cluster.insist("quiet", "POST", "/transfer", TRANSFER, key).body, paid.body)
        self.assertEqual({guest["divergences"] for guest in self.cluster.status()["guests"]}, {0})
        self.verify(max_pause="2s")

    def test_afterwards_guests_keep_their_costs_and_the_last_release_is_refused(self):
        self.cluster.down()
        self.cluster.up()
        wait_until("all is in the new format", lambda: self.formats() == {NEWEST_FORMAT})
        self.cluster.deploy("new", "probe")
        self.assertEqual([self.cluster.guest(name)["clock_format"] for name in ("quiet", "new")],
                         [LAST_FORMAT, NEWEST_FORMAT])
        self.cluster.run("upgrade", "quiet", wasm("payments"))
        self.assertEqual(self.cluster.guest("quiet")["clock_format"], NEWEST_FORMAT)

        for node in ("c2", "g2", "h1"):
            self.cluster.kill(node)
            with self.assertRaisesRegex(AssertionError, f"uses format {NEWEST_FORMAT}|another release"):
                self.cluster.up(nodes_build=LAST_RELEASE)
            self.cluster.ended.add(node)
            self.cluster.up()
        self.assertEqual(self.cluster.insist("quiet", "GET", "/total").status, 200)


class CallingGuests(ClusterTest):
    def test_one_that_has_calls_open_takes_the_new_format_and_can_then_declare_its_partner(self):
        cluster, keys = self.start(nodes_build=LAST_RELEASE, hosts=3), []
        bank = self.enterContext(Outside(is_held=lambda path, key, _: keys.append(key) or path == "/slow"))
        cluster.deploy("shop", "dialler", f"--env=ORIGIN={bank.origin}", "--env=CALLS=1000000", "--allow-call", bank.origin)
        cluster.insist("shop", "POST", "/dial")
        for node in ("c1", *cluster.ids("a"), "h1", "g1", "h2", "h3", "h1"):
            cluster.kill(node)
            cluster.up()
            cluster.await_whole()
            wait_until("it calls on", lambda made=len(keys): len(keys) > made + 200)
        wait_until("it has the new format", lambda: cluster.guest("shop")["format"] == NEWEST_FORMAT)
        cluster.run("upgrade", "shop", "--idempotent-origin", bank.origin)
        self.assertEqual(cluster.guest("shop")["divergences"], 0)
        sent = list(keys)
        self.assertEqual(len(set(sent)), len(sent))


class TimersHalfway(ClusterTest):
    def test_a_timer_that_draws_its_keys_runs_alike_on_both_releases_and_no_restore_skips_its_review(self):
        cluster, keys = self.start(nodes_build=LAST_RELEASE, hosts=3), []
        bank = self.enterContext(Outside(is_held=lambda _, key, __: keys.append(key)))
        cluster.run("deploy", "shop", PLANNER, f"--env=ISSUER={bank.origin}", "--env=KEYS=1", "--env=AGAIN=20",
                    "--env=RETRY=1", "--allow-call", bank.origin)
        cluster.insist("shop", "POST", "/plan", "20 A")
        for node in ("c1", *cluster.ids("a"), "h1", "h2", "g1", "h3"):
            if node == "g1":
                cluster.run("backup", "shop", cluster.folder / "backup")
                self.assertTrue(cluster.report("restore", "copy", cluster.folder / "backup", "--timing=none")["awaits_review"])
                cluster.run("stop", "copy", "--yes")
            cluster.kill(node)
            cluster.up()
            cluster.await_whole()
            wait_until("it calls on", lambda made=len(keys): len(keys) > made + 6)
            self.assertEqual(cluster.guest("shop")["divergences"], 0)
        wait_until("it has the new format", lambda: cluster.guest("shop")["format"] == NEWEST_FORMAT)
        wait_until("it has new keys", lambda made=len(set(keys)): len(set(keys)) > made + 6)
        self.assertEqual(cluster.guest("shop")["divergences"], 0)


class SettingsHalfway(ClusterTest):
    def test_a_new_limit_empties_no_memory_before_the_format_has_risen(self):
        cluster = self.start(nodes_build=LAST_RELEASE, hosts=3)
        cluster.deploy("shop")
        cluster.insist("shop", "POST", "/transfer", TRANSFER, fresh_key())
        cluster.kill("c1", how=signal.SIGTERM)
        cluster.up()
        cluster.run("upgrade", "shop", "--rate-limit=100")
        self.assertEqual(cluster.insist("shop", "POST", "/transfer", TRANSFER, fresh_key()).json["seq"], 2)
        self.assertEqual(cluster.guest("shop")["clock_format"], LAST_FORMAT)


class NewCommands(ClusterTest):
    def test_they_upgrade_a_guest_and_set_its_secret_under_a_leader_of_the_last_release(self):
        cluster = self.start(nodes_build=LAST_RELEASE, hosts=3)
        cluster.deploy("shop")
        (secret := cluster.folder / "secret").write_text("sesame")
        cluster.run("secret", "set", "shop", "key", secret)
        cluster.run("upgrade", "shop", "--rate-limit=100")
        self.assertEqual((cluster.report("secret", "list", "shop"), cluster.guest("shop")["revision"]), (["key"], 2))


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
