"""A file says that it lacks nothing only if that is so, and one guest at most goes on from it."""

import signal

import pathlib
import tarfile

from harness import wait_until
from tills import TillTest


class Moves(TillTest):
    def open_till(self, **nodes):
        self.start(**{"hosts": 7, "archivers": 1} | nodes).deploy("till")
        self.assertEqual(self.pay(), 1)
        self.await_archived()
        self.file = self.cluster.folder / "till.backup"
        self.stop = ("stop", "till", "--yes", "--backup", self.file)

    def go_on(self, name="till"):
        return self.cluster.run("restore", name, self.file, "--continue", check=False)

    def begin_stop_that_awaits_the_archiver(self):
        self.cluster.send(signal.SIGSTOP, "a1")
        self.assertEqual(self.pay(), 2)
        wait_until("the archiver is behind", lambda: self.cluster.guest("till")["archive"]["behind"])
        stop = self.begin(*self.stop)
        wait_until("the file is written", self.file.exists)
        return stop

    def test_a_release_ends_a_stop_whose_command_was_killed(self):
        self.open_till()
        self.begin_stop_that_awaits_the_archiver().kill()
        self.cluster.run("calls", "till", "--release")
        self.assertEqual(self.pay(), 3)
        self.cluster.send(signal.SIGCONT, "a1")
        self.assertRefused(self.go_on("copy"), "may lack calls")
        self.await_archived()
        self.assertEqual(self.pay(), 4)

    def assert_stop_is_ended_by(self, *command):
        self.open_till()
        stop = self.begin_stop_that_awaits_the_archiver()
        self.cluster.run(*command)
        self.cluster.send(signal.SIGCONT, "a1")
        self.assertIn("did not stop till", stop.communicate()[0])
        self.assertRefused(self.go_on("copy"), "may lack calls")
        self.assertEqual(self.pay(), 3)

    def test_a_release_ends_a_stop(self):
        self.assert_stop_is_ended_by("calls", "till", "--release")

    def test_an_upgrade_ends_a_stop(self):
        self.assert_stop_is_ended_by("upgrade", "till", "--rate-limit=77")

    def test_a_new_callers_token_ends_a_stop(self):
        self.open_till()
        stop = self.begin_stop_that_awaits_the_archiver()
        closed = self.cluster.run("caller-token", "till", "--close", check=False)
        if closed.returncode != 0:
            self.assertIn("that is done, but too few archivers have confirmed it", closed.stderr)
        self.cluster.send(signal.SIGCONT, "a1")
        self.assertNotIn("still held", stop.communicate()[0])
        self.assertEqual((stop.returncode, self.cluster.guest("till")["hold"]), (1, "none"))

    def test_a_refused_stop_ends_the_hold_of_one_that_was_killed(self):
        self.open_till()
        self.cluster.admin("c1", "PUT", "/v1/guests/till/review", {})
        self.stop_onto_a_full_disk("till")
        self.assertEqual(self.pay(), 2)

    def test_a_second_stop_takes_the_hold_over_and_the_first_is_refused(self):
        self.open_till()

        def ask(method, path, holder):
            return self.cluster.admin("c1", method, "/v1/guests/till" + path, {"holder": holder}).status
        self.assertEqual([ask("PUT", "/drain", "A"), ask("PUT", "/review", "A"), ask("PUT", "/drain", "B")], [204] * 3)
        self.assertEqual([ask("PUT", "/review", "A"), ask("DELETE", "/review", "A"), ask("DELETE", "", "A")], [422] * 3)
        self.assertEqual(ask("DELETE", "", "B"), 204)

    def test_a_stop_whose_answer_is_lost_leaves_a_file_that_continues(self):
        self.open_till()
        stop = self.begin_stop_that_awaits_the_archiver()
        unmarked = self.file.read_bytes()
        self.cluster.send(signal.SIGCONT, "a1")
        self.assertIn("Stopped till", stop.communicate()[0])
        marked = self.file.read_bytes()

        self.file.write_bytes(unmarked)
        self.cluster.run(*self.stop)
        self.assertEqual(self.file.read_bytes(), marked)
        self.file.write_bytes(unmarked)
        self.assertEqual((self.go_on().returncode, self.pay()), (0, 3))

    def test_a_leaders_absence_does_not_make_a_final_file_an_ordinary_one(self):
        self.open_till(hosts=3)
        self.cluster.run("backup", "till", self.file)
        self.cluster.kill("c1")
        self.assertRefused(self.go_on(), "the cluster cannot tell")

    def test_a_file_is_continued_once_under_any_name_and_any_leader(self):
        self.open_till(controllers=2)
        self.cluster.run(*self.stop)
        both = {name: self.begin("restore", name, self.file, "--continue") for name in ("till", "copy")}
        [winner] = [name for name, restore in both.items() if restore.wait() == 0]
        self.cluster.run("stop", winner, "--yes")
        self.cluster.kill(self.cluster.leader())
        self.file = self.file.rename(self.file.with_name("away from its note"))
        self.assertRefused(self.go_on(), f"restored already, as {winner}")

    def test_each_stop_gives_one_continuation(self):
        self.open_till(hosts=3)
        for count in (2, 3):
            self.cluster.run(*self.stop)
            self.assertEqual((self.go_on().returncode, self.pay()), (0, count))
        self.cluster.run("stop", "till", "--yes")
        self.assertRefused(self.go_on(), "restored already, as till")
        self.cluster.run("restore", "till", self.file)

    def test_an_unanswered_restore_uses_the_file_up_and_a_refused_one_does_not(self):
        self.open_till(hosts=3)
        self.cluster.run(*self.stop)
        self.cluster.deploy("till")
        self.assertRefused(self.go_on(), "already exists")
        self.cluster.run("stop", "till", "--yes")
        restore = self.begin("restore", "till", self.file, "--continue")
        wait_until("etcd lists the successor", lambda: self.etcd().items("/tercet/state/routes/guests/"))
        restore.kill()
        self.assertEqual(self.pay(), 2)
        self.cluster.run("stop", "till", "--yes")
        self.assertRefused(self.go_on(), "restored already, as till")

    def test_a_file_is_not_continued_after_a_fork_from_it(self):
        self.open_till()
        self.cluster.run(*self.stop)
        self.cluster.run("restore", "fork", self.file)
        self.file = self.file.rename(self.file.with_name("away from its note"))
        self.assertRefused(self.go_on(), "restored already, as fork")

    def test_a_file_is_not_continued_after_the_archive_was(self):
        self.open_till()
        self.cluster.run(*self.stop)
        self.cluster.run("restore", "till", "--from-archive")
        for decision in ("--release", "--accept-keys"):
            self.cluster.run("calls", "till", decision)
        self.assertEqual(self.pay(), 2)
        self.assertRefused(self.go_on("copy"), "restored already, as till")
        self.cluster.run(*self.stop[:-1], later := self.file.with_name("later"))
        self.assertRefused(self.go_on(), "restored already, as till")
        self.cluster.run("restore", "till", later, "--continue")
        self.assertEqual(self.pay(), 3)

    def test_the_archive_gives_a_fork_after_the_file_was_continued(self):
        cluster = self.start(hosts=7, archivers=1)
        self.open_shop("shop")
        cluster.run("stop", "shop", "--yes", "--backup", cluster.folder / "backup")
        cluster.run("restore", "moved", cluster.folder / "backup", "--continue")
        cluster.run("restore", "shop", "--from-archive")
        self.assertEqual(cluster.report("calls", "shop")["hold"], "review")

    def test_an_old_file_is_reviewed_whatever_is_asked(self):
        cluster = self.start(hosts=3)
        with tarfile.open(pathlib.Path(__file__).parents[1] / "old_data/clusters/format3.tar.xz") as stored:
            backup = next(each for each in stored if each.name.endswith("backups/caller"))
            (file := cluster.folder / "backup").write_bytes(stored.extractfile(backup).read())
        order = ("restore", "shop", file, "--continue")
        self.assertRefused(cluster.run(*order, check=False), "may lack calls")
        self.assertTrue(cluster.report(*order, "--force")["awaits_review"])
