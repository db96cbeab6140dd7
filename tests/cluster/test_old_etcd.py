"""etcd is restored from an old copy of its data, and later from its newest."""

import contextlib
import itertools
import json
import shutil
import signal
import subprocess

import faults
import modules
from harness import TERCET, ClusterTest, fresh_key, get_after_a_restart, request, tercet, wait_until, wasm

TRANSFER = {"from": 0, "to": 1, "amount": 7}


class OldEtcd(ClusterTest):
    def setUp(self):
        self.start(hosts=7, gateways=1)
        self.cluster.deploy("older", "payments", "--on", "h1,h2,h3")
        self.paid = {}
        self.pay("older")
        self.copy_etcd("old")

    @contextlib.contextmanager
    def etcd_stopped(self, alone):
        if alone:
            self.cluster.kill("e1")
        else:
            self.cluster.down()
        yield self.cluster.folder / "etcd"
        self.cluster.up()

    def copy_etcd(self, name):
        with self.etcd_stopped(alone=True) as data:
            shutil.copytree(data, self.cluster.folder / name)

    def restore_etcd(self, name, alone=False):
        with self.etcd_stopped(alone) as data:
            shutil.rmtree(self.cluster.folder / "replaced", ignore_errors=True)
            data.rename(self.cluster.folder / "replaced")
            (self.cluster.folder / name).rename(data)
            (self.cluster.folder / "replaced").rename(self.cluster.folder / f"before-{name}")

    def pay(self, guest):
        self.paid[guest] = self.paid.get(guest, 0) + TRANSFER["amount"]
        reply = self.cluster.insist(guest, "POST", "/transfer", TRANSFER)
        self.assertEqual(reply.status, 200, reply.body)
        self.assertEqual(reply.json["to_balance"], 1_000_000 + self.paid[guest])

    def deploy_newer(self):
        """Part of its ledger is in its snapshots, and part only in the logs."""
        self.cluster.deploy("newer", "payments", "--on", "h1,h4,h5")
        self.pay("newer")
        faults.await_checkpoint(self.cluster, "h4")
        newer = self.cluster.guest("newer")["id"]
        wait_until("each of its hosts has a snapshot", lambda: len(self.snapshots(newer)) == 3)
        self.pay("newer")
        return newer

    def keepers(self, name):
        return {host["id"] for host in self.cluster.status()["hosts"]
                if any(kept["name"] == name for kept in host["kept"])}

    def await_guests(self, *names):
        """Nobody answers for the moment in which a controller that has noticed starts again."""
        def are_listed():
            done = self.cluster.run("status", "--json", check=False)
            return done.returncode == 0 and names == tuple(
                guest["name"] for guest in json.loads(done.stdout)["guests"])
        wait_until(f"the guests are {names}", are_listed)

    def snapshots(self, guest_id):
        return list(self.cluster.folder.glob(f"**/snapshot-{guest_id:016x}"))

    def outlive_an_old_copy(self, alone):
        newer = self.deploy_newer()
        self.restore_etcd("old", alone)
        self.await_guests("older")
        self.pay("older")
        self.assertEqual(len(self.snapshots(newer)), 3)
        wait_until("status shows them", lambda: self.keepers("newer") == {"h1", "h4", "h5"})
        self.assertEqual(self.cluster.metrics("h4")["tercet_host_kept_replicas"], 1)
        self.assertIn("tercet discard", self.cluster.run("status").stdout)

        # A host that was slow to start again may have lost its seat, to one that is drawn by lot.
        taken = set(self.cluster.seats("older"))
        hosts = next(hosts for pair in itertools.combinations(("h2", "h6", "h7", "h3"), 2)
                     if len((hosts := {"h4", *pair}) & taken) <= 1)
        self.cluster.deploy("meanwhile", "payments", "--on", ",".join(sorted(hosts)))
        self.assertNotEqual(self.cluster.guest("meanwhile")["id"], newer)
        self.pay("meanwhile")

        self.restore_etcd("before-old", alone)
        self.await_guests("newer", "older")
        self.cluster.await_whole()
        self.pay("newer")
        self.pay("older")

    def test_a_newer_guest_is_kept_and_serves_again_under_the_newest_copy(self):
        self.outlive_an_old_copy(alone=False)

    def test_the_same_holds_when_etcd_is_restored_under_running_nodes(self):
        self.outlive_an_old_copy(alone=True)

    def test_a_gateway_that_was_told_to_stop_does_not_start_again(self):
        cluster = self.cluster
        url = cluster.guest("older")["url"]
        self.deploy_newer()
        with faults.injected(cluster, ["g1"], cut_etcd=True):
            self.restore_etcd("old", alone=True)
            self.await_guests("older")
            # A request that cannot be answered keeps it from leaving at once.
            cluster.send(signal.SIGSTOP, "h2", "h3")
            self.addCleanup(cluster.send, signal.SIGCONT, "h2", "h3")
            with contextlib.suppress(TimeoutError):
                request("POST", url + "/transfer", TRANSFER, fresh_key(), timeout=0.2)
            cluster.send(signal.SIGTERM, "g1")
        cluster.await_exit("g1")

    def test_only_an_operator_deletes_what_etcd_does_not_list(self):
        newer = self.deploy_newer()
        self.restore_etcd("old")
        wait_until("status shows them", lambda: len(self.keepers("newer")) == 3)
        self.assertRefused(self.cluster.run("discard", newer, check=False), "--force")
        self.assertEqual(len(self.snapshots(newer)), 3)
        self.cluster.run("discard", newer, "--force")
        wait_until("they are gone", lambda: not self.keepers("newer") and not self.snapshots(newer))
        self.pay("older")

    def test_a_guest_whose_seats_have_moved_waits_and_says_why(self):
        # These two miss the word to delete, so together they hold a whole, stale ledger.
        for host in ("h1", "h2"):
            self.cluster.kill(host)
            wait_until("it is replaced", lambda: host not in self.cluster.seats("older"))
            self.pay("older")
        self.restore_etcd("old")
        guest = wait_until("it says why", lambda: "etcd is older" in (
            guest := self.cluster.guest("older"))["reason"] and guest)
        self.assertProblem(get_after_a_restart(guest["url"] + "/balance/1"), 503)
        self.restore_etcd("before-old")
        self.pay("older")

    def test_an_operator_can_make_such_a_guest_go_on_from_its_former_seats(self):
        guest = self.cluster.guest("older")["id"]
        self.cluster.run("drain", "h1")
        self.pay("older")
        self.restore_etcd("old")
        wait_until("it says why", lambda: "etcd is older" in self.cluster.guest("older")["reason"])
        self.assertRefused(self.cluster.run("discard", guest, "--force", check=False), "newest")
        self.cluster.run("recover", "older", "--force")
        self.cluster.await_whole()
        self.assertEqual(self.cluster.insist("older", "GET", "/total").status, 200)

    def test_a_guest_that_went_on_under_the_old_copy_is_recovered_by_the_command_it_names(self):
        def reason():
            return wait_until("it says why", lambda: "etcd is older" in (
                said := self.cluster.guest("older")["reason"]) and said)

        self.cluster.run("drain", "h1")
        self.restore_etcd("old")
        reason()
        self.cluster.run("recover", "older", "--force")
        self.cluster.await_whole()
        self.cluster.run("drain", "h1")
        self.pay("older")
        self.restore_etcd("before-old")
        advice = reason()
        self.cluster.run("recover", "older", "--force")
        self.pay("older")
        self.assertIn("`tercet recover older --force`", advice)

    def test_the_word_to_delete_waits_for_a_host_that_is_away(self):
        guest = self.cluster.guest("older")["id"]
        wait_until("it has snapshots", lambda: len(self.snapshots(guest)) == 3)
        self.cluster.kill("h1")
        self.cluster.run("stop", "older", "--yes")
        self.cluster.down()
        self.cluster.up()
        wait_until("all are gone", lambda: not self.snapshots(guest))

    def upgrade_and_restore_etcd(self, alone):
        second = self.cluster.folder / "second.wasm"
        second.write_bytes(modules.enlarged(wasm("payments").read_bytes(), 1 << 20))
        module = self.cluster.report("upgrade", "older", second, "--memory-mib=16")["module"]
        self.pay("older")
        self.restore_etcd("old", alone)
        self.await_guests("older")
        self.pay("older")
        return module

    def test_an_upgrade_since_the_copy_is_not_undone_by_a_change_of_one_variable(self):
        module = self.upgrade_and_restore_etcd(alone=True)
        guest = self.cluster.report("upgrade", "older", "--env=EDITION=2")
        self.assertEqual((guest["module"], guest["revision"]), (module, 2))
        self.pay("older")

    def test_a_guest_that_was_upgraded_since_the_copy_outlives_a_host(self):
        module = self.upgrade_and_restore_etcd(alone=False)
        self.assertEqual(self.cluster.guest("older")["module"], module)
        self.cluster.kill(self.cluster.seats("older")[0])
        self.pay("older")

    def test_hosts_that_joined_since_the_copy_are_let_in_and_show_that_it_is_old(self):
        self.cluster.up(hosts=10)
        for host in self.cluster.ids("h"):
            if host not in ("h1", "h2", "h3", "h8", "h9", "h10"):
                self.cluster.run("drain", host)
        # These two miss the word to delete, so together they hold a whole, stale ledger.
        self.cluster.kill("h1", "h2")
        wait_until("they are replaced", lambda: not {"h1", "h2"} & set(self.cluster.seats("older")))
        self.cluster.run("drain", "h3")
        self.pay("older")
        self.restore_etcd("old")
        wait_until("status shows them", lambda: self.keepers("older") >= {"h8", "h9", "h10"})
        guest = wait_until("it says why", lambda: "etcd is older" in (
            guest := self.cluster.guest("older"))["reason"] and guest)
        self.assertProblem(get_after_a_restart(guest["url"] + "/balance/1"), 503)

    def test_no_other_tenant_takes_the_name_of_a_guest_that_is_newer_than_the_copy(self):
        self.deploy_newer()
        self.restore_etcd("old")
        wait_until("status shows them", lambda: len(self.keepers("newer")) == 3)
        file = self.cluster.folder / "mal.json"
        self.cluster.run("token", "mal", "--out", file)
        self.assertRefused(tercet("deploy", "newer", wasm("payments"), "--cluster", file, check=False),
                           "taken")


class WithAnUpgradeUnderWay(ClusterTest):
    """Its gateway is stopped, so the order is on the hosts' disks and cannot end."""

    def setUp(self):
        cluster = self.start(hosts=3, gateways=1)
        cluster.deploy("shop")
        self.assertEqual(cluster.insist("shop", "POST", "/transfer", TRANSFER).status, 200)
        cluster.kill("e1")
        shutil.copytree(cluster.folder / "etcd", cluster.folder / "old")
        cluster.up()
        second = cluster.folder / "second.wasm"
        second.write_bytes(modules.enlarged(wasm("payments").read_bytes(), 1 << 20))
        self.epoch = cluster.guest("shop")["epoch"]
        cluster.send(signal.SIGSTOP, "g1")
        self.command = subprocess.Popen(
            [TERCET, "upgrade", "shop", second, "--caller-token=secret", "--cluster", cluster.file],
            stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        self.addCleanup(self.command.communicate)
        self.addCleanup(self.command.kill)
        # A host stores the module before the order is placed, and loads it once it has the order.
        wait_until("the hosts have both modules", lambda: all(
            cluster.metrics(host)["tercet_host_modules"] == 2 for host in cluster.ids("h")))

    def switch_off_and_remove_etcd(self):
        self.cluster.kill("e1", *self.cluster.nodes)
        shutil.rmtree(self.cluster.folder / "etcd")

    def await_the_upgrade(self):
        wait_until("it has taken over", lambda: self.cluster.guest("shop")["revision"] == 1)
        self.assertProblem(self.cluster.insist("shop", "GET", "/total"), 401)
        reply = self.cluster.insist("shop", "POST", "/transfer", TRANSFER,
                                    {"Authorization": "Bearer secret"} | fresh_key())
        self.assertEqual(reply.json["to_balance"], 1_000_014)

    def test_it_ends_with_its_token_under_a_copy_from_before_its_order(self):
        self.command.kill()
        self.switch_off_and_remove_etcd()
        (self.cluster.folder / "old").rename(self.cluster.folder / "etcd")
        # This starts all but the hosts, whose first word from etcd is then of a later epoch.
        self.cluster.run("rebuild", "--dir", self.cluster.folder, "--dry-run", "--lost=h1,h2,h3")
        wait_until("it has a new epoch", lambda: self.cluster.guest("shop")["epoch"] > self.epoch)
        self.cluster.up()
        self.await_the_upgrade()

    def test_its_command_says_that_it_may_yet_end_when_etcd_is_lost_and_so_it_does(self):
        self.switch_off_and_remove_etcd()
        (self.cluster.folder / "etcd").mkdir(mode=0o700)
        self.cluster.run("rebuild", "--dir", self.cluster.folder, "--dry-run")
        wait_until("the command ends", lambda: self.command.poll() is not None)
        self.assertIn("may have been done", self.command.stderr.read())
        self.cluster.run("rebuild", "--dir", self.cluster.folder)
        self.await_the_upgrade()
