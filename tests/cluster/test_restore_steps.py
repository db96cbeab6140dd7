"""A restore from the archive that is refused changes nothing, and one that has begun is finished."""

import json
import shutil

import faults
from harness import fresh_key, request, wait_until, wasm
from tills import PAYMENT, TillTest

REPLACE = ("restore", "till", "--from-archive", "--replace")


class Refusals(TillTest):
    def open_till(self, *flags):
        self.start(hosts=3, gateways=1, archivers=1).deploy("till", "payments", *flags)
        self.assertEqual(self.pay(), 1)
        self.await_archived()

    def test_the_original_serves_on_if_its_successor_is_over_the_quota(self):
        self.open_till("--tenant=ann")
        self.cluster.admin("c1", "PUT", "/v1/tenants/ann/quota", {"max_guest_memory_mib": 64})
        self.assertRefused(self.as_ann(*REPLACE), "quota")
        self.assertIsNotNone(self.cluster.guest("till"))
        self.assertEqual(self.pay(), 2)

    def test_a_quarantined_guest_is_not_sealed(self):
        self.open_till()
        self.quarantine()
        self.assertRefused(self.cluster.run(*REPLACE, check=False), "tercet rebuild till")
        self.cluster.run("rebuild", "till")
        self.assertEqual(self.pay(), 2)

    def test_payments_that_only_absent_hosts_have_are_not_replaced(self):
        self.open_till()
        cluster = self.cluster
        cluster.kill("a1")
        self.assertEqual(self.pay(), 2)
        with faults.cut_off(cluster, "h1", "h2"):
            cluster.kill("g1")
            cluster.up()
            wait_until("it is stranded", lambda: cluster.guest("till")["state"] == "recovering")
            self.assertRefused(cluster.run(*REPLACE, check=False), "was not stopped", "--force")
        self.assertEqual(self.pay(), 3)

    def test_a_refused_stop_leaves_the_gateway_its_log(self):
        cluster = self.start(hosts=3, machines=6, archivers=1)
        url = cluster.deploy("till")
        self.assertEqual(self.pay(), 1)
        cluster.kill("h3", "a1")
        self.assertEqual(request("POST", url + "/transfer", PAYMENT, fresh_key() | {"Prefer": "respond-async"}).status, 202)
        cluster.kill("h1", "h2")
        for host in ("h1", "h2"):
            shutil.rmtree(cluster.folder / "hosts" / host)
        wait_until("no replica votes", lambda: all(each["state"] == "down" for each in cluster.guest("till")["replicas"]))
        self.assertRefused(cluster.run("stop", "till", "--yes", check=False), "was not stopped")
        cluster.up(hosts=6)
        self.assertEqual(self.pay(), 3)

    def test_a_tenant_does_not_regain_an_origin_that_the_operator_has_withdrawn(self):
        cluster = self.start(hosts=3, archivers=1)
        cluster.run("deploy", "till", wasm("payments"), "--tenant=ann", "--allow-call", self.bank.origin)
        cluster.run("stop", "till", "--yes")
        self.assertRefused(self.as_ann("restore", "till", "--from-archive"), "--tenant-call")
        cluster.run("restore", "till", "--from-archive")
        kept = self.as_ann(*REPLACE)
        self.assertEqual(kept.returncode, 0, kept.stderr)


class Commits(TillTest):
    def test_etcd_never_lacks_the_guest_so_no_new_leader_can(self):
        self.start(hosts=3, archivers=1).deploy("till")

        def created():
            return self.etcd().call("range", key="/tercet/state/routes/guests/till")["kvs"][0]["create_revision"]
        before = created()
        self.cluster.run(*REPLACE)
        self.assertEqual(created(), before)
        wait_until("its record is gone", lambda: not self.etcd().items("/tercet/state/restores/"))

    def test_the_next_leader_replays_again_if_the_archiver_with_the_state_is_lost(self):
        self.lose_the_leader_and_the_state(comes_back_empty=False)

    def test_the_restore_is_replayed_again_if_that_archiver_comes_back_empty(self):
        self.lose_the_leader_and_the_state(comes_back_empty=True)

    def lose_the_leader_and_the_state(self, comes_back_empty):
        cluster = self.start(hosts=3, archivers=3, controllers=2)
        cluster.deploy("till")
        self.assertEqual(self.pay(), 1)
        self.await_archived()
        cluster.run("stop", "till", "--yes")
        blobs, leader = set(cluster.folder.glob("archive/*/blob-*")), cluster.leader()
        # An archiver gives a state only to the hosts that etcd names.
        for archiver in cluster.ids("a"):
            cluster.admin(archiver, "PUT", "/v1/fault", {"cut_etcd": True})
        self.begin("restore", "till", "--from-archive")
        wait_until("etcd lists the successor", lambda: self.etcd().items("/tercet/state/routes/guests/"))
        [state] = set(cluster.folder.glob("archive/*/blob-*")) - blobs
        cluster.kill(state.parent.name, leader)
        if comes_back_empty:
            shutil.rmtree(state.parent)
            cluster.up()
        for archiver in set(cluster.ids("a")) - cluster.ended:
            cluster.admin(archiver, "PUT", "/v1/fault", {})
        self.assertEqual(self.pay(), 2)


class Records(TillTest):
    """A leader finds the record of a restore that has been committed."""

    def leave_record(self, is_held, **members):
        cluster = self.start(hosts=3, archivers=1)
        cluster.deploy("till", "payments", "--retention-hours=1")
        self.assertEqual(self.pay(), 1)
        # The record will say that the archive has it all, which a leader checks before it writes one.
        wait_until("the payment is archived",
                   lambda: (till := cluster.guest("till"))["replies"] and not till["archive"]["lag_ms"])
        original, key = cluster.guest("till")["id"], "/tercet/state/routes/guests/till"
        cluster.kill("c1")
        guest = json.loads(self.etcd().items(key)[key][0])
        fence = guest["assignment"]["epoch"] + 1
        guest["assignment"] |= {"epoch": fence + (not is_held), "gateway_incarnation": 0,
                                "version": guest["assignment"]["version"] + 1}
        self.assertTrue(self.etcd().write(key, guest))
        record = {"format": guest["format"], "succession": original, "generation": 1, "original": original, "fence": fence}
        self.assertTrue(self.etcd().write("/tercet/state/restores/till", record | members))
        return original

    def test_it_has_lapsed_if_an_older_leader_let_the_original_serve_again(self):
        original = self.leave_record(is_held=False)
        self.cluster.up()
        wait_until("the record is gone", lambda: not self.etcd().items("/tercet/state/restores/"))
        self.assertEqual((self.pay(), self.cluster.guest("till")["id"]), (2, original))

    def test_the_original_serves_on_if_the_archive_is_lost(self):
        self.leave_record(is_held=True)
        # A real hold has taken the guest from its gateway. This one would feed the emptied archiver until it heard.
        self.cluster.kill("a1", "g1")
        shutil.rmtree(self.cluster.folder / "archive/a1")
        self.cluster.up()
        self.assertEqual(self.pay(), 2)

    def test_a_time_that_no_archiver_has_any_more_is_given_up(self):
        self.leave_record(is_held=True, until=10**9, is_original_archived=True)
        self.cluster.up()
        self.assertEqual(self.pay(), 2)
        self.assertIn("cannot go back in time", (self.cluster.folder / "logs/c1.log").read_text())

    def test_a_damaged_one_keeps_the_original_held_and_a_stop_asks_the_archive_again(self):
        self.leave_record(is_held=True, generation="damaged")
        self.cluster.up()
        self.cluster.run("token", "ann")  # So the leader has claimed the register.
        self.cluster.kill("a1")
        self.assertRefused(self.cluster.run("stop", "till", "--yes", check=False), "was not stopped")
        self.assertEqual(self.cluster.guest("till")["state"], "recovering")
        self.cluster.up()
        self.cluster.run(*REPLACE, "--accept-loss")
        self.assertEqual(self.pay(), 2)
