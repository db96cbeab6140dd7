"""Every kind of credential is withdrawn, and then the cluster goes back in each way that it can."""

import concurrent.futures
import datetime
import json
import os
import signal
import subprocess
import time
from unittest import mock

from going_back import GoingBack
from harness import BUILD, TERCET, ClusterTest, fresh_key, request, tercet, wait_until
from notifier_cases import Merchant
from test_rolling_upgrade import LAST_RELEASE

PARTNER = "https://partner.invalid"


class Withdrawn(GoingBack):
    def setUp(self):
        cluster = self.start(hosts=6, archivers=3)
        self.dropped, self.kept = self.enterContext(Merchant()), self.enterContext(Merchant())
        self.backup, self.fresh, leaked = (cluster.folder / name for name in ("backup", "fresh", "leaked"))
        self.fresh.write_text("fresh")
        leaked.write_text("leaked")
        node = cluster.folder / "credentials/nodes/g1"
        (pem := cluster.folder / "client.pem").write_text((node / "node.crt").read_text() + (node / "node.key").read_text())
        for tenant in ("ann", "bob"):
            cluster.run("token", tenant, "--out", cluster.folder / f"leaked-{tenant}.json")
        cluster.deploy("shop", "notifier", "--tenant=ann", "--env=VERSION=1", "--retention-hours=1", "--caller-token=leaked",
                       f"--secret=replaced={leaked}", f"--secret=removed={leaked}", f"--client-cert={PARTNER}={pem}",
                       *(f"--allow-call={origin}" for origin in (self.dropped.origin, self.kept.origin, PARTNER)))
        self.assertEqual(self.ask("/charge", self.dropped.origin, "leaked").status, 200)
        self.await_archived()
        cluster.run("backup", "shop", self.backup, "--plain")
        self.moment = datetime.datetime.now(datetime.timezone.utc).isoformat()
        time.sleep(1)
        self.copy("etcd")
        cluster.await_whole()

        cluster.run("caller-token", "shop", self.fresh)
        cluster.run("upgrade", "shop", f"--secret=replaced={self.fresh}", "--unset-secret=removed",
                    f"--unset-client-cert={PARTNER}", f"--allow-call={self.kept.origin}", f"--allow-call={PARTNER}")
        cluster.run("token", "ann", "--out", cluster.folder / "fresh-ann.json")
        cluster.run("token", "bob", "--revoke", "--max-guests=1")
        cluster.run("revoke", "stolen", "--force")
        self.assertEqual(self.ask("/charge", self.kept.origin).status, 200)

    def ask(self, path, body, token="fresh", name="shop"):
        return self.cluster.insist(name, "POST", path, body, {"Authorization": f"Bearer {token}"})

    def works(self, file):
        return tercet("status", "--cluster", self.cluster.folder / file, check=False).returncode == 0

    def check(self, name="shop"):
        cluster = self.cluster
        if cluster.guest(name)["awaits_review"]:
            cluster.run("calls", name, "--release")
        cluster.await_whole()
        tokens = [token for token in ("leaked", "fresh") if self.ask("/get", "x", token, name).status == 200]
        before = len(self.kept.posts)
        for merchant in (self.dropped, self.kept):
            self.ask("/charge", merchant.origin, tokens[0], name)
        self.assertEqual({
            "callers' tokens": tokens,
            "secret": self.ask("/secret", "replaced", tokens[0], name).body,
            "secrets and certificates": [secret["name"] for secret in cluster.guest(name)["secrets"]],
            "calls": (len(self.dropped.posts) - 1, len(self.kept.posts) - before),
            "tenants' tokens": [file for file in ("leaked-ann.json", "leaked-bob.json") if self.works(file)],
            "quota": [quota["max_guests"] for quota in cluster.status()["quotas"] if quota["tenant"] == "bob"],
            "is revoked": b'"stolen"' in cluster.admin("c1", "GET", "/v1/revoked").body,
        }, {
            "callers' tokens": ["fresh"], "secret": b"fresh", "secrets and certificates": ["replaced"], "calls": (0, 1),
            "tenants' tokens": [], "quota": [1], "is revoked": True,
        })

    def restore_the_file(self, name):
        flags = []
        for flag in (f"--unset-client-cert={PARTNER}", f"--secret=replaced={self.fresh}", "--unset-secret=removed"):
            self.assertRefused(self.cluster.run("restore", name, self.backup, *flags, check=False), "since that backup")
            flags.append(flag)
        said = self.cluster.run("restore", name, self.backup, *flags).stderr
        self.assertIn("former callers' token", said)
        self.assertIn(self.dropped.origin, said)
        self.check(name)

    def test_an_earlier_moment_in_its_place(self):
        self.assertIn(self.dropped.origin, self.cluster.run("restore", "shop", "--until", self.moment, "--replace").stderr)
        self.check()

    def test_an_earlier_moment_after_a_continuation_and_a_stop(self):
        self.cluster.run("restore", "shop", "--from-archive", "--replace")
        self.check()
        self.cluster.run("stop", "shop", "--yes")
        self.cluster.run("restore", "shop", "--until", self.moment)
        self.check()

    def test_a_file_after_a_stop(self):
        self.cluster.run("stop", "shop", "--yes")
        self.restore_the_file("shop")

    def test_a_file_under_another_name(self):
        self.restore_the_file("copy")

    def test_the_tenant_can_give_a_withdrawn_credential_again(self):
        leaked = self.cluster.folder / "leaked"
        self.cluster.run("stop", "shop", "--yes")
        self.cluster.run("restore", "shop", self.backup, "--caller-token=leaked", f"--secret=replaced={leaked}",
                         f"--secret=removed={leaked}", f"--unset-client-cert={PARTNER}")
        self.cluster.run("calls", "shop", "--release")
        self.cluster.kill("c1")
        self.cluster.up()
        self.assertEqual(self.ask("/secret", "replaced", "leaked").body, b"leaked")

    def test_an_old_etcd(self):
        self.cluster.down()
        self.put_back("etcd")
        self.cluster.up()
        self.check()
        self.assertTrue(self.works("fresh-ann.json"))

    def test_an_old_etcd_and_an_emptied_archiver(self):
        self.cluster.down()
        self.put_back("etcd")
        self.wipe("archive/a1")
        self.cluster.up()
        self.check()
        self.assertTrue(self.works("fresh-ann.json"))

    def test_a_rebuild(self):
        self.cluster.down()
        self.wipe("etcd")
        self.rebuild()
        self.check()

    def test_a_lost_site(self):
        self.destroy_site()
        self.cluster.up()
        self.cluster.run("restore", "--site", "--accept-loss")
        self.check()
        self.assertTrue(self.works("fresh-ann.json"))
        self.restore_the_file("copy")


class Doubts(GoingBack):
    def open_ledger(self, **flags):
        cluster = self.start(hosts=6, **flags)
        cluster.deploy("shop", "payments", "--caller-token=leaked", "--archive=all")
        cluster.run("backup", "shop", cluster.folder / "backup")
        return cluster

    def set_token(self, token):
        (file := self.cluster.folder / "token").write_text(token)
        self.cluster.run("caller-token", "shop", file)
        wait_until("it is in force", lambda: self.tokens() == [token])

    def tokens(self):
        return [token for token in ("none", "leaked", "second", "fresh") if self.cluster.insist(
            "shop", "GET", "/total", headers={"Authorization": f"Bearer {token}"}).status == 200]

    def stop_and_restore(self, *flags):
        self.cluster.run("stop", "shop", "--yes", "--force")
        self.cluster.run("restore", "shop", self.cluster.folder / "backup", *flags)
        return self.tokens()

    def test_an_open_namesake_opens_no_restored_ledger(self):
        cluster = self.open_ledger()
        self.set_token("fresh")
        cluster.run("stop", "shop", "--yes")
        cluster.deploy("shop")
        self.assertEqual(self.stop_and_restore(), [])

    def test_a_token_that_a_restore_has_replaced_stays_replaced(self):
        self.open_ledger()
        self.stop_and_restore("--caller-token=fresh")
        self.assertEqual(self.stop_and_restore(), ["fresh"])

    def test_a_guest_that_moves_to_a_name_keeps_the_origin_that_its_last_bearer_gave_up(self):
        cluster = self.start(hosts=6)
        for name in ("shop", "next"):
            self.open_shop(name, "--restart-on-crash")
        cluster.run("upgrade", "shop", f"--allow-call={PARTNER}")
        cluster.run("stop", "shop", "--yes")
        cluster.run("stop", "next", "--yes", "--backup", cluster.folder / "backup")
        cluster.run("restore", "shop", cluster.folder / "backup", "--continue")
        self.assertEqual(self.charge(1).status, 200)

    def test_a_change_under_an_older_leader_counts(self):
        cluster = self.open_ledger(nodes_build=LAST_RELEASE, controllers=2)
        cluster.kill("c1")
        cluster.up()
        wait_until("the new release leads", lambda: cluster.leader() == "c1")
        self.set_token("second")
        cluster.kill("c1")
        self.set_token("fresh")
        cluster.down()
        cluster.up()
        self.assertEqual(self.stop_and_restore(), ["fresh"])

    def test_an_old_etcd_takes_no_change_and_no_tenant_until_the_archivers_have_answered(self):
        cluster = self.open_ledger(archivers=3)
        cluster.run("token", "ann", "--out", file := cluster.folder / "ann.json")
        self.copy("etcd")
        self.set_token("fresh")
        cluster.run("token", "ann", "--revoke")
        token = json.loads(file.read_text())["token"]
        cluster.kill("e1", "c1", "g1")
        self.put_back("etcd")
        cluster.send(signal.SIGSTOP, "a1", "a2")
        start = self.enterContext(subprocess.Popen([TERCET, "up", "--dir", cluster.folder, "--detach"], stdout=subprocess.DEVNULL))
        self.addCleanup(cluster.send, signal.SIGCONT, "a1", "a2")
        wait_until("a controller leads", lambda: cluster.run("status", "--json", check=False).stdout)
        self.assertEqual(request("GET", cluster.nodes["c1"]["admin_url"] + "/v1/status", token=token).status, 503)
        self.assertIn(b"archivers", cluster.admin("c1", "PUT", "/v1/tenants/ann/quota", {"max_guests": 3}).body)
        cluster.send(signal.SIGCONT, "a1", "a2")
        start.wait()
        self.assertEqual(self.tokens(), ["fresh"])
        self.assertRefused(tercet("status", "--cluster", file, check=False), "revoked")

    def test_an_old_etcd_revives_no_token_though_all_that_knew_of_its_withdrawal_lost_their_disks(self):
        cluster = self.start(hosts=3, archivers=1)
        cluster.run("token", "ann", "--out", file := cluster.folder / "ann.json")
        self.copy("etcd")
        cluster.run("token", "ann", "--revoke")
        cluster.down()
        self.put_back("etcd")
        self.wipe("archive/a1")
        cluster.up()
        self.assertRefused(tercet("status", "--cluster", file, check=False), "revoked")
        cluster.run("token", "ann", "--out", file)
        tercet("status", "--cluster", file)

    def test_an_emptied_archiver_voids_no_token_while_the_leader_runs(self):
        cluster = self.start(hosts=3, archivers=1)
        cluster.run("token", "ann", "--out", file := cluster.folder / "ann.json")
        cluster.kill("a1")
        self.wipe("archive/a1")
        cluster.up()
        cluster.run("token", "bob")
        cluster.kill("c1")
        cluster.up()
        tercet("status", "--cluster", file)

    def test_the_restore_of_one_guest_of_a_lost_site_knows_its_withdrawals(self):
        cluster = self.open_ledger()
        self.set_token("fresh")
        self.destroy_site()
        cluster.up()
        cluster.run("restore", "shop", "--from-archive")
        self.assertEqual(self.stop_and_restore(), ["fresh"])

    def test_a_revocation_after_a_rebuild_beats_a_token_from_a_calendar_that_was_ahead(self):
        cluster = self.open_ledger()
        cluster.kill("c1")
        with mock.patch.dict(os.environ, {"LD_PRELOAD": str((BUILD / "tests/cluster/libcalendar_ahead.so").resolve())}):
            cluster.up()
        cluster.run("token", "ann", "--out", file := cluster.folder / "ann.json")
        cluster.down()
        self.wipe("etcd")
        self.rebuild()
        cluster.run("token", "ann", "--revoke")
        self.assertRefused(tercet("status", "--cluster", file, check=False), "revoked")


class Crowds(ClusterTest):
    def test_later_withdrawals_push_no_token_out(self):
        cluster = self.start(hosts=3)
        cluster.deploy("shop", "payments", "--caller-token=leaked")
        cluster.run("backup", "shop", backup := cluster.folder / "backup")
        cluster.run("upgrade", "shop", "--caller-token=fresh")
        for turn in range(5):
            cluster.run("upgrade", "shop", *(f"--allow-call=http://a{turn}:{port}" for port in range(1, 301)))
        cluster.run("stop", "shop", "--yes")
        cluster.run("restore", "shop", backup)
        self.assertProblem(cluster.insist("shop", "GET", "/total", headers={"Authorization": "Bearer leaked"}), 401)


class Races(GoingBack):
    def test_a_token_that_is_replaced_during_a_replay_stays_replaced(self):
        cluster = self.start(hosts=3, archivers=1)
        cluster.deploy("shop", "payments", "--caller-token=leaked")
        for _ in range(60):
            cluster.insist("shop", "POST", "/transfer", {"from": 2, "to": 2, "amount": 1, "work": 100_000_000},
                           fresh_key() | {"Authorization": "Bearer leaked"})
        epoch = cluster.guest("shop")["epoch"]
        (file := cluster.folder / "token").write_text("fresh")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            restore = pool.submit(cluster.run, "restore", "shop", "--from-archive", "--replace")
            wait_until("the original is held", lambda: restore.done() or cluster.guest("shop")["epoch"] != epoch)
            time.sleep(0.4)  # Until the replay has read its settings.
            cluster.run("caller-token", "shop", file)
            restore.result()
        wait_until("the leaked token is refused", lambda: cluster.insist(
            "shop", "GET", "/total", headers={"Authorization": "Bearer leaked"}).status == 401)


class OperatorsRace(ClusterTest):
    def test_of_three_revocations_that_wait_for_etcd_together_only_one_passes(self):
        cluster = self.start(hosts=3, archivers=0)
        cluster.deploy("shop")
        cluster.await_whole()
        cluster.send(signal.SIGSTOP, "e1")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            orders = pool.map(lambda host: cluster.run("revoke", host, check=False), cluster.ids("h"))
            time.sleep(0.3)
            cluster.send(signal.SIGCONT, "e1")
        revoked = [host for host, done in zip(cluster.ids("h"), orders) if done.returncode == 0]
        cluster.ended.update(revoked)  # Each exits only if it hears of that before it is shut out.
        self.assertLessEqual(len(revoked), 1)

    def test_a_revocation_is_not_undone_by_an_overlap_beside_it(self):
        cluster = self.start(hosts=3, archivers=0, etcd_members=3)
        stolen = cluster.folder / "stolen.json"
        commands = [("--revoke",), ("--overlap", "--out", cluster.folder / "next.json")]
        with concurrent.futures.ThreadPoolExecutor() as pool:
            for _ in range(100):
                cluster.run("token", "ann", "--out", stolen)
                commands.reverse()
                list(pool.map(lambda words: cluster.run("token", "ann", *words), commands))
                token = json.loads(stolen.read_text())["token"]
                self.assertEqual(request("GET", cluster.nodes["c1"]["admin_url"] + "/v1/guests", token=token).status, 401)
