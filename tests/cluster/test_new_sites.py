"""A lost site's archivers meet a cluster that has a past, or credentials, of its own."""

import shutil
import subprocess

from fake_s3 import BucketTest
from harness import PATIENCE, TERCET, Cluster, uuid7, wait_until
from open_bugs import demand, open_bug
from sites import SiteTest
from test_rolling_upgrade import LAST_RELEASE

ARCHIVERS = ("a1", "a2", "a3")


class NewSite(SiteTest):
    def succeed(self, *words):
        wait_until(f"{words} succeeds", lambda: self.cluster.run(*words, check=False).returncode == 0)

    def restore_site(self):
        def has_till():
            self.cluster.run("restore", "--site", check=False)
            return self.cluster.guest("till")
        wait_until("the guest is back", has_till)
        self.assertEqual(self.pay(), 2)


class AnotherRegister(NewSite):
    def lose_site_and_outgrow_its_register(self):
        """The new cluster has more leaders than the lost one had. Returns the old archivers' folders."""
        cluster = self.start(hosts=3, archivers=3)
        self.as_ann("status")
        cluster.deploy("till", "payments", "--archive=all")
        self.pay()
        self.await_archived()
        self.lose_site()
        saved = (cluster.folder / "archive").rename(cluster.folder / "saved")
        self.open_new_site(*ARCHIVERS)
        for _ in range(3):
            self.launch("c1")
            self.succeed("token", "bob", "--out", cluster.folder / "bob.json")
        return saved

    def test_the_old_one_is_merged_and_not_overwritten(self):
        saved = self.lose_site_and_outgrow_its_register()
        self.end(*ARCHIVERS)
        shutil.rmtree(self.cluster.folder / "archive")
        saved.rename(self.cluster.folder / "archive")
        self.launch(*ARCHIVERS)
        self.restore_site()
        self.assertEqual(self.as_ann("status").returncode, 0)

    def test_so_it_is_if_the_archivers_get_their_old_folders_in_turn(self):
        saved = self.lose_site_and_outgrow_its_register()
        for archiver in ARCHIVERS:
            self.end(archiver)
            shutil.rmtree(self.archive_of(archiver))
            (saved / archiver).rename(self.archive_of(archiver))
            self.launch(archiver)
            self.succeed("token", "bob", "--out", self.cluster.folder / "bob.json")
        self.restore_site()


class FoldersOfTheLastRelease(NewSite):
    def test_they_are_read_though_the_new_cluster_has_claimed_their_set(self):
        cluster = self.start(nodes_build=LAST_RELEASE, hosts=3, archivers=3)
        self.as_ann("status")
        cluster.deploy("till", "payments", "--archive=all")
        self.pay()
        self.await_archived()
        self.lose_site()
        self.programs |= {node: str(TERCET) for node in self.programs if node[0] != "e"}
        saved = (cluster.folder / "archive").rename(cluster.folder / "saved")
        self.open_new_site(*ARCHIVERS)
        self.succeed("token", "bob", "--out", cluster.folder / "bob.json")

        self.end(*ARCHIVERS)
        shutil.rmtree(cluster.folder / "archive")
        saved.rename(cluster.folder / "archive")
        self.launch(*ARCHIVERS)
        self.restore_site()
        self.assertEqual(self.as_ann("status").returncode, 0)


class ACopyFromS3(BucketTest, NewSite):
    def test_the_surviving_folder_is_merged_with_it_and_not_overwritten(self):
        cluster = self.cluster
        self.succeed("token", "ann", "--out", cluster.folder / "ann.json")
        self.await_copy()
        self.bucket.failure = lambda method, _: method == "PUT" and 403
        cluster.deploy("till", "payments", "--archive=all")
        self.pay()
        self.await_archived()
        self.lose_site()
        saved = self.archive_of("a1").rename(cluster.folder / "saved")
        self.open_new_site("a1")
        self.succeed("token", "bob", "--out", cluster.folder / "bob.json")

        self.end("a1")
        shutil.rmtree(self.archive_of("a1"))
        saved.rename(self.archive_of("a1"))
        self.launch("a1")
        self.restore_site()

    def test_the_merge_keeps_the_guest_that_runs_though_the_lost_site_restored_it_more_often(self):
        cluster = self.cluster
        self.open_till()
        self.bucket.failure = lambda method, _: method == "PUT" and 403
        for _ in range(2):
            self.succeed("restore", "till", "--from-archive", "--replace")
            self.pay()
            self.await_archived()
        self.end("a1")
        saved = shutil.copytree(self.archive_of("a1"), cluster.folder / "saved")
        self.restore_from_s3()
        paid = [self.pay() for _ in range(5)][-1]

        self.end("a1")
        shutil.rmtree(self.archive_of("a1"))
        saved.rename(self.archive_of("a1"))
        self.launch("a1")
        self.succeed("token", "bob", "--out", cluster.folder / "bob.json")
        self.succeed("restore", "--site")
        self.succeed("backup", "till", cluster.folder / "file")
        self.succeed("stop", "till", "--yes", "--force")
        self.succeed("restore", "till", cluster.folder / "file")
        self.assertEqual(self.pay(), paid + 1)


class AnEarlierCopyOfAFolder(NewSite):
    @open_bug
    def test_a_cluster_that_has_run_on_it_merges_the_later_folder(self):
        cluster = self.start(hosts=3, archivers=1)
        folder = self.archive_of("a1")
        self.succeed("token", "ann", "--out", cluster.folder / "ann.json")
        self.end("a1")
        earlier = shutil.copytree(folder, cluster.folder / "earlier")
        self.launch("a1")
        cluster.deploy("till", "payments", "--archive=all")
        self.pay()
        self.await_archived()
        self.lose_site()
        later = folder.rename(cluster.folder / "later")
        earlier.rename(folder)
        self.open_new_site("a1")
        for _ in range(3):  # The new cluster has more leaders than the lost one had.
            self.launch("c1")
            self.succeed("token", "bob", "--out", cluster.folder / "bob.json")

        self.end("a1")
        shutil.rmtree(folder)
        later.rename(folder)
        self.launch("a1")
        self.succeed("token", "cat", "--out", cluster.folder / "cat.json")
        self.succeed("restore", "--site")
        demand(cluster.guest("till"), "the site was restored without its guest")


class AnotherSet(NewSite):
    def test_a_member_too_many_does_not_hold_up_a_stop(self):
        cluster = self.start(hosts=3, archivers=6)
        self.end(*self.commands)
        for part in ("etcd", "hosts", "archive"):
            shutil.rmtree(cluster.folder / part)
        self.open_new_site(*ARCHIVERS)
        self.await_counting()
        self.succeed("token", "ann", "--out", cluster.folder / "ann.json")
        self.end("a3")
        self.launch("a4", flags=["--set=set1"])
        cluster.deploy("till", "payments")
        self.pay()
        self.assertEqual(len(cluster.guest("till")["archive"]["archivers"]), 4)
        self.succeed("stop", "till", "--yes")

    def test_a_stray_folder_of_another_cluster_does_not_hold_up_the_next_leader(self):
        cluster = self.start(hosts=3, archivers=3)
        self.await_counting()
        self.succeed("token", "ann", "--out", cluster.folder / "ann.json")
        self.end("a1")  # The next change is then sure to reach a3.
        self.succeed("token", "ann", "--revoke")
        self.lose_site()
        saved = (cluster.folder / "archive").rename(cluster.folder / "saved")
        self.open_new_site()
        self.launch(*ARCHIVERS, flags=["--set=east"])
        self.succeed("token", "bob", "--out", cluster.folder / "bob.json")

        self.end("a3")
        shutil.rmtree(self.archive_of("a3"))
        (saved / "a3").rename(self.archive_of("a3"))
        self.launch("a3", flags=["--set=east"])
        self.await_counting()
        self.launch("c1")
        self.succeed("token", "cat", "--out", cluster.folder / "cat.json")

    def test_one_that_has_outlived_the_keepers_is_read_though_it_joins_late(self):
        others = ("a4", "a5", "a6")
        cluster = self.start(hosts=3, archivers=6)
        self.end(*self.commands)
        for part in ("etcd", "hosts", "archive"):
            shutil.rmtree(cluster.folder / part)
        self.open_new_site(*ARCHIVERS)
        self.succeed("token", "ann", "--out", cluster.folder / "ann.json")
        self.launch(*others, flags=["--tenant=bob"])
        self.await_counting()
        cluster.deploy("till", "payments", "--tenant=bob", "--archive=all")
        self.pay()
        self.end(*others)
        self.succeed("token", "ann", "--revoke")
        self.lose_site()
        for archiver in ARCHIVERS:
            shutil.rmtree(self.archive_of(archiver))

        self.open_new_site(*ARCHIVERS)
        self.succeed("token", "cat", "--out", cluster.folder / "cat.json")
        self.launch(*others, flags=["--tenant=bob"])
        self.restore_site()
        self.assertRefused(self.as_ann("status"))

    def test_a_folder_with_guests_is_refused_under_another_name(self):
        self.start(hosts=3, archivers=3).deploy("till", "payments", "--archive=all")
        self.pay()
        self.await_archived()
        self.end("a1")
        command = [word.replace("set1", "east") if word.endswith("set1") else word for word in self.commands["a1"]]
        self.assertRefused(subprocess.run(command, executable=self.programs["a1"], capture_output=True, text=True,
                                          timeout=PATIENCE), "--set set1")
        self.launch("a1")
        self.assertEqual(self.pay(), 2)


class OtherCredentials(SiteTest):
    def secret_of(self, guest):
        return self.cluster.insist(guest, "POST", "/secret", "key", uuid7()).body

    def test_a_secret_stays_replaced_though_the_archive_missed_that(self):
        old = self.start(hosts=6, archivers=3)
        self.as_ann("status")  # The first set has the register now, so the second may be down.
        old.up(archivers=6)
        for value in ("stolen", "fresh"):
            (old.folder / value).write_text(value)
        for guest in ("one", "two"):
            old.deploy(guest, "notifier", "--env=VERSION=1", f"--secret=key={old.folder}/stolen")
        self.await_archived()
        kept, missed = sorted(("one", "two"), key=lambda guest: "a4" in old.guest(guest)["archive"]["archivers"])
        old.kill("a4", "a5", "a6")
        old.run("secret", "set", missed, "key", old.folder / "fresh")
        self.assertEqual(self.secret_of(missed), b"fresh")
        self.end(*self.commands)

        folder = Cluster.make_folder()
        (folder / "credentials").mkdir(mode=0o700)
        shutil.copy(old.folder / "credentials/archive.key", folder / "credentials")
        shutil.copytree(old.folder / "archive", folder / "archive")
        new = self.start(folder=folder, hosts=6, archivers=6)
        wait_until("the site is restored",
                   lambda: new.run("restore", "--site", "--accept-loss", check=False).returncode == 0)
        self.assertNotEqual(self.secret_of(missed), b"stolen")
        self.assertEqual(self.secret_of(kept), b"stolen")
