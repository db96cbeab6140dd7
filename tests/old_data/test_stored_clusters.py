"""What real builds of formats 2 to 5 have stored comes to this release with its balances and keys."""

import json
import os
import pathlib
import shutil
import signal
import tarfile
import unittest
from unittest import mock

from fake_s3 import Bucket
from harness import TERCET, Cluster, fresh_key, request, tercet, wait_until
from links import Etcd
from purses import HOSTS, STORED, Ledger, send
from test_rebuild import RebuildTest

NEWEST_FORMAT = 6
LAST_RELEASE = "TERCET_LAST_RELEASE" in os.environ and pathlib.Path(os.environ["TERCET_LAST_RELEASE"])
SHAPE = HOSTS | {"archivers": 1}
WHOLE_CLUSTER = ("hosts", "etcd", "controllers", "archive")


def contents(folder):
    return {str(path.relative_to(folder)): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


class StoredTest(RebuildTest):
    FORMAT = None

    def setUp(self):
        self.stored = Cluster.make_folder()
        self.addCleanup(shutil.rmtree, self.stored)
        with tarfile.open(STORED / f"format{self.FORMAT}.tar.xz") as archive:
            archive.extractall(self.stored)
        self.payments = json.loads((self.stored / "payments.json").read_text())

    def folder_with(self, *parts):
        folder = Cluster.make_folder()
        for part in ("credentials", *parts):
            if (self.stored / part).exists():
                shutil.copytree(self.stored / part, folder / part)
        return folder

    def await_format(self, number):
        wait_until(f"every guest has format {number}",
                   lambda: {guest["format"] for guest in self.cluster.status()["guests"]} == {number})
        self.cluster.await_whole()

    def ledger(self, name, path="/ledger"):
        return Ledger.parse(self.cluster.insist(name, "GET", path).body)

    def assertHasBalancesAndKeys(self, name, payments):
        last = Ledger.parse(bytes.fromhex(payments[-1]["reply"]))
        self.assertEqual([self.ledger(name), self.ledger(name, "/audit")], [last, last])
        for payment in payments:
            again = send(self.cluster, name, payment)
            self.assertEqual((again.status, again.body.hex(), again.headers["Idempotent-Replayed"]),
                             (200, payment["reply"], "true"))
        return last

    def assertIsWhole(self, name, payments):
        """It has its memory and its file, and gives each old reply to its caller alone, even under a later token."""
        last = self.assertHasBalancesAndKeys(name, payments)
        for token in ("first", "second"):
            (self.cluster.folder / "token").write_text(token)
            self.cluster.run("caller-token", name, self.cluster.folder / "token")
        url = f"{self.cluster.nodes['g1']['url']}/g/{name}/ledger"
        wait_until("the token is checked",
                   lambda: [request("GET", url, token=token).status for token in ("first", "second")] == [401, 200])
        for payment in payments:
            again = send(self.cluster, name, payment, "second")
            if payment["token"] == "first":
                self.assertEqual(again.body, bytes.fromhex(payment["reply"]), name)
            else:
                self.assertProblem(again, 422)
        new = send(self.cluster, name, {"path": "/move/001", "key": "new", "token": "second"})
        self.assertEqual(Ledger.parse(new.body), Ledger(last.drawn, last.moves + 1, last.balances))
        self.assertEqual(self.cluster.guest(name)["divergences"], 0)

    def assertAllAreWhole(self):
        for name, payments in self.payments.items():
            self.assertIsWhole(name, payments)

    def release_the_fork(self):
        url = f"{self.cluster.nodes['g1']['url']}/g/caller"
        wait_until("the fork awaits its review", lambda: request("POST", url, headers=fresh_key()).status == 423)
        self.cluster.run("calls", "caller", "--release")
        self.cluster.run("calls", "caller", "--accept-keys")


class BackupsMixin:
    def test_each_backup_is_restored_as_a_fork(self):
        cluster = self.start(**SHAPE)
        for name, payments in self.payments.items():
            cluster.run("restore", name, self.stored / "backups" / name)
            if name == "caller":
                self.release_the_fork()
            self.assertIsWhole(name, [payment for payment in payments if payment["is_in_backup"]])
            cluster.run("stop", name, "--yes")


class ArchivesMixin:
    def test_a_site_is_restored_from_the_archive(self):
        self.start(folder=self.folder_with("archive"), **SHAPE).run("restore", "--site", "--accept-loss")
        self.assertAllAreWhole()

    def test_a_site_is_restored_from_the_copy_in_s3(self):
        bucket = self.enterContext(Bucket())
        self.addCleanup(bucket.shutdown)
        bucket.objects = contents(self.stored / "s3")
        self.enterContext(mock.patch.dict(os.environ, AWS_ACCESS_KEY_ID="id", AWS_SECRET_ACCESS_KEY="secret",
                                          no_proxy="127.0.0.1"))
        cluster = self.start(folder=self.folder_with(), s3_url=f"http://127.0.0.1:{bucket.server_port}/bucket", **SHAPE)
        cluster.run("restore", "--site", "--force")
        self.release_the_fork()
        for name in self.payments.keys() - {"caller"}:
            cluster.run("calls", name, "--release")
        self.assertAllAreWhole()


class DisksMixin:
    """take_the_step() leaves a cluster that is down, and whose disks this release takes."""

    def test_the_cluster_goes_on_from_its_disks(self):
        cluster = self.take_the_step()
        cluster.up()
        self.await_format(NEWEST_FORMAT)
        cluster.down()
        cluster.up()
        self.assertAllAreWhole()
        cluster.run("upgrade", "shop", self.stored / "purse.wasm", "--discard-memory")
        self.assertEqual(cluster.guest("shop")["clock_format"], NEWEST_FORMAT)

    def test_the_disks_are_enough_without_etcd_and_one_of_them(self):
        cluster = self.take_the_step()
        self.lose_etcd()
        shutil.rmtree(cluster.data_dir("h1"))
        self.rebuild("--lost=h1")
        cluster.up()
        self.await_format(NEWEST_FORMAT)
        if "copy" in self.payments:  # It was restored in format 2, so only etcd had what carries its keys to a new token.
            self.assertHasBalancesAndKeys("copy", self.payments.pop("copy"))
        self.assertAllAreWhole()


class RefusalsMixin:
    STEP = "tercet-0.3.0"

    def assertIsRefused(self, folder, node=r"\w+"):
        """Leaves no process running."""
        shape = [f"--{name}={count}" for name, count in SHAPE.items()]
        done = tercet("up", "--dir", folder, "--detach", "--port=0", *shape, check=False)
        tercet("down", "--dir", folder)
        shutil.rmtree(folder / "run")
        self.assertRefused(done, f"format {self.FORMAT}", self.STEP)
        self.assertRegex(done.stderr, f"{node} stopped")

    def test_hosts_refuse_their_disks_untouched_and_name_the_step(self):
        folder = self.folder_with("hosts")
        self.addCleanup(shutil.rmtree, folder)
        self.assertIsRefused(folder, r"host h\d")
        for disk in (self.stored / "hosts").iterdir():
            if any(disk.glob("snapshot-*")):
                self.assertEqual(contents(folder / "hosts" / disk.name), contents(disk))

    def test_its_etcd_is_refused_too(self):
        folder = self.folder_with("etcd")
        self.addCleanup(shutil.rmtree, folder)
        self.assertIsRefused(folder)


class MigrationMixin(RefusalsMixin, DisksMixin):
    def take_the_step(self):
        self.start_last_release().down()
        return self.cluster

    def need_last_release(self):
        if not LAST_RELEASE:
            self.skipTest("needs release 0.3.0: make last-release")

    def start_last_release(self, parts=WHOLE_CLUSTER, is_refused_first=False):
        self.need_last_release()
        folder = self.folder_with(*parts)
        if is_refused_first:
            self.assertIsRefused(folder)
        self.start(folder=folder, nodes_build=LAST_RELEASE, **SHAPE)
        self.finish_the_step()
        return self.cluster

    def finish_the_step(self):
        self.await_format(5)
        places = json.loads((self.cluster.folder / "layout.json").read_text())["places"]
        etcd = Etcd(next(place["port"] for place in places if place["role"] == "etcd"),
                    self.cluster.folder / "credentials/nodes/c1")
        wait_until("the modules have left etcd", lambda: not etcd.items("/tercet/state/modules/"))
        tercet("backup", "--all", self.cluster.folder / "backups", "--cluster", self.cluster.file,
               program=LAST_RELEASE / "tercet")

    def test_a_cluster_that_was_refused_comes_through_the_last_release_under_load(self):
        cluster = self.start_last_release(is_refused_first=True)
        self.start_load(["h1,h6,h7"], module=LAST_RELEASE / "guests/payments.wasm", rate=200)
        for node in ["c1", "g1", *cluster.ids("a"), *cluster.ids("h")]:
            cluster.kill(node, how=signal.SIGTERM)
            cluster.up()
            cluster.await_whole()
        self.await_format(NEWEST_FORMAT)
        self.verify()
        self.assertEqual(cluster.guest("shop")["clock_format"], 2 if self.FORMAT == 3 else self.FORMAT)
        self.assertAllAreWhole()

    def test_no_node_of_this_release_joins_the_cluster_before_its_format_has_risen(self):
        self.need_last_release()
        # The format waits for h7, which is away.
        cluster = self.start(folder=self.folder_with(*WHOLE_CLUSTER), nodes_build=LAST_RELEASE, **SHAPE | {"hosts": 6})
        for node in ("c1", "g1", "a1", "h6", "h1"):
            cluster.kill(node)
            with self.assertRaisesRegex(AssertionError, f"(?s){node} stopped.*format {self.FORMAT}.*{self.STEP}"):
                cluster.up()
            cluster.await_exit(node)
            cluster.up(nodes_build=LAST_RELEASE)
        self.await_format(self.FORMAT)
        self.assertHasBalancesAndKeys("shop", self.payments["shop"])

    def test_a_disk_that_missed_the_step_is_refused_untouched_until_it_has_taken_it(self):
        cluster = self.take_the_step()
        disk = cluster.data_dir("h1")
        shutil.rmtree(disk)
        shutil.copytree(self.stored / "hosts/h1", disk)
        self.assertIsRefused(cluster.folder, "host h1")
        self.assertEqual(contents(disk), contents(self.stored / "hosts/h1"))

        cluster.up(nodes_build=LAST_RELEASE)
        self.finish_the_step()
        cluster.down()
        cluster.up()
        self.await_format(NEWEST_FORMAT)
        self.assertAllAreWhole()


class Format2(BackupsMixin, RefusalsMixin, StoredTest):
    """Format3 has this cluster after its first step."""
    FORMAT, STEP = 2, "377a8be6"

    def test_a_disk_that_has_only_a_log_is_refused_untouched(self):
        folder = self.folder_with()
        self.addCleanup(shutil.rmtree, folder)
        disk = shutil.copytree(self.stored / "hosts/h1", folder / "hosts/h1", ignore=shutil.ignore_patterns("snapshot-*"))
        before = contents(disk)
        self.assertIsRefused(folder, "host h1")
        self.assertEqual(contents(disk), before)


class Format3(BackupsMixin, MigrationMixin, StoredTest):
    FORMAT = 3

    def test_an_upgraded_guest_still_takes_no_secret_and_the_refusal_names_the_way(self):
        cluster = self.take_the_step()
        cluster.up()
        self.await_format(NEWEST_FORMAT)
        cluster.run("upgrade", "third", self.stored / "purse.wasm", "--discard-memory")
        done = tercet("secret", "set", "third", "bank", "--cluster", cluster.file, input="example", check=False)
        self.assertRefused(done, "tercet stop --backup")


class Format4(BackupsMixin, MigrationMixin, StoredTest):
    FORMAT = 4

    def test_the_archive_follows_its_guests_into_the_newest_format(self):
        """No one program could replay from a snapshot of format 4 through entries of format 6."""
        def await_new_snapshots():
            wait_until("the archiver has new snapshots",
                       lambda: cluster.metrics("a1")["tercet_archiver_snapshots_total"] >= len(self.payments))

        cluster = self.start_last_release(parts=("hosts", "etcd", "controllers"))
        await_new_snapshots()  # They may be of format 4, and are not due for their age.
        cluster.down()
        cluster.up()
        self.await_format(NEWEST_FORMAT)
        await_new_snapshots()
        for name in self.payments:
            self.ledger(name)
            cluster.run("restore", name, "--from-archive", "--replace")
        self.assertAllAreWhole()

    def test_an_archiver_that_lacks_the_last_release_says_so_and_loses_nothing(self):
        alone = self.stored / "bin"
        alone.mkdir()
        shutil.copy(TERCET, alone)
        cluster = self.start(folder=self.folder_with("archive"), nodes_build=alone, **SHAPE)
        done = cluster.run("restore", "--site", check=False)
        self.assertIn("make for-last-release", done.stdout + done.stderr)
        self.assertEqual((done.returncode, cluster.status()["guests"]), (1, []))
        if LAST_RELEASE:
            (alone / "tercet-0.3.0").symlink_to(LAST_RELEASE / "tercet")
            cluster.run("restore", "--site", "--accept-loss")
            self.assertAllAreWhole()


@unittest.skipUnless(LAST_RELEASE, "needs release 0.3.0: make last-release")
class Format4Archives(ArchivesMixin, StoredTest):
    FORMAT = 4


class Format5(BackupsMixin, ArchivesMixin, DisksMixin, StoredTest):
    FORMAT = 5

    def take_the_step(self):
        self.start(folder=self.folder_with(*WHOLE_CLUSTER), **SHAPE).down()
        return self.cluster
