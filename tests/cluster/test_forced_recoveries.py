"""A forced recovery goes on from the seats, from the archive or as a fork, and says which."""

import shutil

from going_back import GoingBack
from harness import fresh_key, request, wait_until
from sites import SiteTest


class ForcedRecoveries(GoingBack, SiteTest):
    def leave_one_seat(self, is_old, archivers=3):
        """The shop charges cards 1 and 2. Every node is then down, and only h3 has a disk, which may lack card 2."""
        cluster, self.key = self.start(hosts=5, archivers=archivers), fresh_key()
        self.open_shop("shop", "--tenant=ann", "--archive=all", "--on=h1,h2,h3", bank_honours_keys=False)
        self.charge(1)
        self.id = cluster.guest("shop")["id"]
        cluster.down()
        shutil.copytree(cluster.folder / "hosts", cluster.folder / "old-hosts")
        cluster.up()
        self.assertEqual(self.charge(2, self.key).status, 200)
        cluster.await_whole()
        self.await_archived()
        cluster.down()
        if is_old:
            self.put_back("hosts")
        self.wipe("hosts/h1", "hosts/h2")

    def recover(self):
        self.cluster.up()
        wait_until("it waits", lambda: self.cluster.guest("shop")["reason"])
        return self.cluster.run("recover", "shop", "--force", check=False)

    def rebuild_by_force(self):
        self.wipe("etcd")
        return self.cluster.run("rebuild", "--dir", self.cluster.folder, "--lost=h1,h2", f"--force={self.id}", check=False)

    def assertContinues(self, done, *words):
        self.assertEqual(done.returncode, 0, done.stderr)
        for word in words:
            self.assertIn(word, done.stdout)
        self.assertEqual([self.charge(3).status, self.charge(2, self.key).status, self.bank.arrivals], [200, 200, [1, 2, 3]])

    def assertForks(self, done):
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertRegex(done.stdout, r"started a fork.\nBrought back shop, as it was at .*\n.*`tercet calls shop`")
        self.assertEqual([self.cluster.guest("shop")[field] for field in ("hold", "tenant")], ["review", "ann"])
        self.cluster.run("calls", "shop", "--release")
        self.assertEqual(self.charge(2, self.key).status, 423)
        self.cluster.run("calls", "shop", "--accept-keys")
        self.assertEqual([self.charge(3).status, self.bank.arrivals], [200, [1, 2, 3]])
        self.assertFalse(self.bank.keys[2] & self.bank.keys[3])

    def test_a_seat_that_reaches_the_head_goes_on(self):
        self.leave_one_seat(is_old=False)
        self.assertContinues(self.recover(), "goes on from its seats")
        self.assertEqual(self.cluster.guest("shop")["id"], self.id)

    def test_the_archive_takes_the_place_of_an_old_one(self):
        self.leave_one_seat(is_old=True)
        self.assertContinues(self.recover(), "behind its archive", "as it was at")

    def test_so_it_does_in_a_rebuild(self):
        self.leave_one_seat(is_old=True)
        self.assertContinues(self.rebuild_by_force(), "behind its archive", "as it was at")

    def test_with_no_disk_left_the_status_names_the_restore(self):
        self.leave_one_seat(is_old=False)
        self.wipe("hosts")
        self.cluster.up()
        self.await_reason("shop", "`tercet restore shop --from-archive --replace --force`")
        self.assertContinues(self.cluster.run("restore", "shop", "--from-archive", "--replace", "--force"))

    def test_a_lone_archiver_is_waited_for(self):
        self.leave_one_seat(is_old=True, archivers=1)
        self.launch("e1", "c1", "g1", "h1", "h2", "h3", "h4", "h5")
        wait_until("it waits", lambda: self.cluster.guest("shop")["reason"])
        self.assertRefused(self.cluster.run("recover", "shop", "--force", check=False), "Start them")
        self.launch("a1")
        self.assertContinues(self.cluster.run("recover", "shop", "--force"), "behind its archive")

    def test_a_restore_that_fails_for_another_reason_starts_no_fork(self):
        self.leave_one_seat(is_old=True, archivers=1)
        self.launch("e1", "c1", "g1", "a1", "h3")
        wait_until("it waits", lambda: self.cluster.guest("shop")["reason"])
        self.assertRefused(self.cluster.run("recover", "shop", "--force", check=False), "behind its archive", "cannot place")
        self.assertEqual([self.cluster.guest("shop")[field] for field in ("id", "hold")], [self.id, "none"])

    def test_with_the_archive_lost_too_it_forks(self):
        self.leave_one_seat(is_old=True)
        self.wipe("archive")
        self.assertForks(self.recover())

    def test_so_does_a_guest_with_a_callers_token(self):
        cluster, token = self.start(hosts=3, archivers=3), {"Authorization": "Bearer sesame"}
        self.open_shop("shop", "--caller-token=sesame")
        self.assertEqual(self.charge(1, fresh_key() | token).status, 200)
        cluster.down()
        self.wipe("archive")
        self.assertIn("started a fork", self.recover().stdout)
        cluster.run("calls", "shop", "--release", "--accept-keys")
        self.assertEqual([self.charge(2).status, self.charge(2, fresh_key() | token).status], [401, 200])

    def test_so_does_a_rebuild(self):
        self.leave_one_seat(is_old=True, archivers=1)
        self.wipe("archive")
        self.assertForks(self.rebuild_by_force())

    def test_so_it_does_if_the_archive_cannot_be_replayed(self):
        self.leave_one_seat(is_old=True, archivers=1)
        self.launch("e1", "c1")
        self.launch("a1", flags=["--close-every=1s"])
        logs = wait_until("its log is in a file", lambda: list(self.archive_of("a1").glob("entries-*")))
        self.await_catalogs("a1", 1)
        self.end("a1", "c1", "e1")
        self.launched.clear()
        for log in logs:
            log.write_bytes(bytes(log.stat().st_size))
        self.assertForks(self.recover())

    def test_an_earlier_backup_does_not_replace_a_guest_whose_recovery_was_interrupted(self):
        cluster, self.key = self.start(hosts=4), fresh_key()
        self.open_shop("shop", "--tenant=ann", bank_honours_keys=False)
        self.charge(1)
        cluster.run("backup", "shop", file := cluster.folder / "nightly")
        first = self.charge(2, self.key)
        cluster.down()
        self.wipe("archive")
        cluster.up()
        for step in ("recover", "salvage"):
            wait_until(step, lambda step=step: cluster.admin("c1", "POST", f"/v1/guests/shop/{step}").status == 204)
        self.assertRefused(cluster.run("restore", "shop", file, check=False), "already exists")
        cluster.run("recover", "shop", "--force")
        cluster.run("calls", "shop", "--release")
        self.assertEqual((self.charge(2, self.key).body, self.bank.arrivals), (first.body, [1, 2]))

    def test_nothing_makes_a_guest_serve_whose_fork_has_yet_to_start(self):
        self.leave_one_seat(is_old=True)
        self.wipe("archive")
        cluster = self.cluster
        cluster.up()
        self.assertEqual(cluster.admin("c1", "POST", "/v1/guests/shop/salvage").status, 409)
        wait_until("it is forced", lambda: cluster.admin("c1", "POST", "/v1/guests/shop/recover").status == 204)
        wait_until("it is held", lambda: cluster.admin("c1", "POST", "/v1/guests/shop/salvage").status == 204)
        self.assertIn("as a fork", cluster.run("history").stdout)
        cluster.await_whole()
        self.assertRefused(cluster.run("calls", "shop", "--release", check=False), "never serves again")
        self.assertEqual(request("POST", cluster.guest("shop")["url"] + "/charge", {"card": 2}, self.key).status, 503)
        self.assertIn("`tercet recover shop --force`", cluster.run("status").stdout)
        self.assertForks(cluster.run("recover", "shop", "--force"))
