"""A guest whose archivers are unknown, or incomplete, is never taken for one that has no archive."""

import shutil

import faults
from harness import wait_until, wasm
from tills import TillTest


class IncompleteSets(TillTest):
    def test_two_archivers_of_three_keep_a_new_guest(self):
        cluster = self.start(hosts=3, archivers=3)
        self.forget("a3")
        cluster.deploy("till")
        self.assertEqual(self.pay(), 1)
        cluster.run("stop", "till", "--yes")
        cluster.run("restore", "till", "--from-archive")
        self.assertEqual(self.pay(), 2)

    def test_with_one_of_three_a_new_guest_starts_only_once_the_others_are_there(self):
        cluster = self.start(hosts=3, archivers=3)
        self.forget("a2", "a3")
        self.assertRefused(cluster.run("deploy", "till", wasm("payments"), check=False), "must answer first")
        cluster.up()
        cluster.deploy("till")
        self.assertEqual(self.pay(), 1)
        cluster.run("stop", "till", "--yes")
        cluster.run("restore", "till", "--from-archive")
        self.assertEqual(self.pay(), 2)

    def test_the_status_names_a_guest_that_runs_with_none_until_most_of_a_set_is_there(self):
        cluster = self.start(hosts=3, archivers=0)
        cluster.deploy("till")
        self.assertNotIn("Unarchived", cluster.run("status", "--summary").stdout)

        def register(archiver):
            record = {"format": 5, "id": archiver, "address": "127.0.0.1:0", "set": "s", "set_size": 3}
            self.assertTrue(self.etcd().write(f"/tercet/state/archivers/{archiver}", record))
        register("a1")
        wait_until("it warns", lambda: "till has no archivers" in cluster.run("status", check=False).stdout)
        self.assertRegex(cluster.run("status", "--summary", check=False).stdout, "Unarchived: +till")
        register("a2")
        wait_until("it has them", lambda: cluster.guest("till")["archive"]["archivers"] == ["a1", "a2", "(missing)"])


class AfterARebuild(TillTest):
    def test_a_new_guest_does_not_start_before_the_archiver_is_back(self):
        cluster = self.start(hosts=9, archivers=1)
        cluster.deploy("old")
        self.await_archived()
        with faults.cut_off(cluster, "a1"):
            cluster.kill("e1")
            shutil.rmtree(cluster.folder / "etcd")
            (cluster.folder / "etcd").mkdir(mode=0o700)
            self.assertRefused(cluster.run("rebuild", "--dir", cluster.folder, check=False), "only archivers can tell")
            for flags in ([], ["--tenant=ann"]):
                self.assertRefused(cluster.run("deploy", "till", wasm("payments"), *flags, check=False), "archivers")
        cluster.run("rebuild", "--dir", cluster.folder)
        cluster.deploy("till")
        self.assertEqual(self.pay(), 1)
        self.await_archived()
        cluster.run("stop", "till", "--yes")
        cluster.run("restore", "till", "--from-archive")
        self.assertEqual(self.pay(), 2)


class Stops(TillTest):
    def setUp(self):
        self.start(hosts=3, gateways=1, archivers=1).deploy("till")
        self.await_archived()

    def test_a_rebuilt_guest_waits_for_an_archiver_that_the_new_etcd_does_not_know(self):
        cluster = self.cluster
        with faults.cut_off(cluster, "a1"):
            cluster.kill("e1")
            shutil.rmtree(cluster.folder / "etcd")
            (cluster.folder / "etcd").mkdir(mode=0o700)
            self.assertRefused(cluster.run("rebuild", "--dir", cluster.folder, check=False), "only archivers can tell")
            self.assertRefused(cluster.run("stop", "till", "--yes", check=False), "no guest named till")
        cluster.run("rebuild", "--dir", cluster.folder)
        self.assertEqual((self.pay(), cluster.guest("till")["archive"]["archivers"]), (1, ["a1"]))

    def test_a_quarantined_guest_is_not_deleted_for_want_of_a_gateway(self):
        cluster = self.cluster
        self.quarantine()
        cluster.kill("a1")
        self.assertEqual(self.pay(), 1)
        cluster.kill("g1")
        self.await_down("g1")
        self.assertRefused(cluster.run("stop", "till", "--yes", check=False), "no gateway is up")
        cluster.up()
        cluster.run("rebuild", "till")
        self.assertEqual(self.pay(), 2)
