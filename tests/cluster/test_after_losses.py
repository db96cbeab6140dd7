"""The operator's guards and commands after etcd, disks or a quota have been lost."""

import shutil

from going_back import GoingBack
from harness import tercet, wait_until, wasm
from test_archive_refills import RefillTest

TRANSFER = {"from": 0, "to": 1, "amount": 1}


class AfterLosses(GoingBack):
    def run_as(self, tenant, *words, check=True):
        file = self.cluster.folder / tenant
        self.cluster.run("token", tenant, "--out", file)
        return tercet(*words, "--cluster", file, check=check)

    def test_a_name_is_still_held_after_a_rebuild(self):
        cluster = self.start(hosts=7)
        self.run_as("ann", "deploy", "till", wasm("payments"))
        self.run_as("ann", "stop", "till", "--yes")
        cluster.down()
        shutil.rmtree(cluster.folder / "etcd")
        self.rebuild()
        self.assertRefused(self.run_as("bob", "deploy", "till", wasm("payments"), check=False), "taken")
        self.run_as("ann", "deploy", "till", wasm("payments"))

    def test_the_archive_restores_a_guest_after_a_rebuild_has_refused_all(self):
        cluster = self.start(hosts=7, archivers=1)
        cluster.deploy("till", "payments", "--on=h1,h2,h3", "--archive=all")
        cluster.insist("till", "POST", "/transfer", TRANSFER)
        cluster.down()
        for part in ("etcd", "hosts/h1", "hosts/h2"):
            shutil.rmtree(cluster.folder / part)
        self.rebuild()
        self.assertIsNone(cluster.guest("till"))
        wait_until("it is restored", lambda: cluster.run("restore", "till", "--from-archive", "--force", check=False).returncode == 0)
        self.assertEqual(cluster.insist("till", "POST", "/transfer", TRANSFER).json["seq"], 2)

    def assertMoveIsRefused(self, *words):
        file, history = self.cluster.folder / "backup", self.cluster.run("history").stdout
        self.assertRefused(self.run_as("ann", "stop", "till", "--yes", "--backup", file, check=False),
                           "till was not stopped", "--force", *words)
        self.assertFalse(file.exists())
        self.assertEqual(self.cluster.run("history").stdout.count("hold"), history.count("hold"))
        self.assertEqual(self.cluster.insist("till", "POST", "/transfer", TRANSFER).status, 200)

    def test_a_tenants_move_does_not_begin_if_a_lowered_quota_would_refuse_its_restore(self):
        cluster = self.start(hosts=9, archivers=1)
        self.run_as("ann", "deploy", "till", wasm("payments"), "--memory-mib=128")
        for limit in ("--max-guest-memory-mib", "--max-memory-mib"):
            cluster.run("token", "ann", "--keep", f"{limit}=127")
            self.assertMoveIsRefused(limit)
            cluster.run("token", "ann", "--keep", f"{limit}=128")
        self.run_as("ann", "stop", "till", "--yes", "--backup", cluster.folder / "backup")
        self.run_as("ann", "restore", "till", cluster.folder / "backup", "--continue")
        self.assertEqual(cluster.insist("till", "POST", "/transfer", TRANSFER).json["seq"], 3)

    def test_a_tenants_move_does_not_begin_if_it_may_make_no_deployments(self):
        self.start(hosts=3, archivers=0).deploy("till", "payments", "--tenant=ann")
        self.run_as("ann", "status")
        self.cluster.run("token", "ann", "--keep", "--max-deployments=0")
        self.assertMoveIsRefused("--max-deployments")

    def test_a_tenants_move_needs_force_if_only_the_operator_could_allow_its_origin(self):
        cluster = self.start(hosts=3, archivers=1)
        file = cluster.folder / "backup"
        cluster.deploy("till", "payments", "--tenant=ann", "--allow-call=http://127.0.0.1:9")
        self.assertMoveIsRefused("127.0.0.1:9")
        self.run_as("ann", "stop", "till", "--yes", "--backup", file, "--force")
        self.assertRefused(self.run_as("ann", "restore", "till", file, "--continue", check=False), "127.0.0.1:9")
        cluster.run("restore", "till", file, "--continue")
        cluster.run("stop", "till", "--yes", "--backup", file.with_name("second"))


class AfterEmptiedArchivers(RefillTest):
    def test_no_other_is_revoked_while_one_has_yet_to_be_refilled(self):
        cluster = self.start(hosts=3, archivers=3, machines=3)
        self.stop_till()
        cluster.run("inject", "a2", "--delay=10s", "--peer=a1")
        self.empty("a1")
        self.launch("a1")
        wait_until("it says so", lambda: self.is_refilling("a1"))
        self.assertRefused(cluster.run("revoke", "a3", check=False), "catch up")

    def test_one_that_is_down_is_revoked_only_once_the_others_were_refilled_from_it(self):
        cluster = self.start(hosts=3, archivers=3)
        self.stop_till()
        self.restart("a3")
        self.end("a3")
        self.empty("a1")
        self.empty("a2")
        self.launch("a1", "a2")
        self.await_down("a3")
        self.assertRefused(cluster.run("revoke", "a3", check=False), "only copy")

        self.launch("a3")
        wait_until("both are refilled", lambda: not self.is_refilling("a1") and not self.is_refilling("a2"))
        self.end("a3")
        self.await_down("a3")
        wait_until("both miss it", lambda: self.is_refilling("a1") and self.is_refilling("a2"))
        cluster.run("revoke", "a3")

    def test_a_guest_that_is_being_restored_is_not_stopped_once_its_archiver_has_failed(self):
        cluster = self.start(hosts=3, archivers=1)
        cluster.deploy("till", "payments", "--archive=all")
        self.assertEqual(self.pay(), 1)
        cluster.run("stop", "till", "--yes")
        cluster.admin("a1", "PUT", "/v1/fault", {"cut_in": True, "cut_out": True, "peers": cluster.ids("g")})
        self.begin("restore", "till", "--from-archive")
        wait_until("only its hosts have it", lambda: "only its archiver" in (cluster.guest("till") or {}).get("reason", ""))
        self.empty("a1")
        self.await_down("a1")
        self.assertRefused(cluster.run("stop", "till", "--yes", check=False), "only copy", "--force")
        self.launch("a1")
        self.assertEqual(self.pay(), 2)
