"""A restore brings back the right guests at the right moment, or refuses."""

import datetime
import shutil
import signal

from harness import fresh_key, request, wait_until, wasm
from notifier_cases import Merchant
from tills import TillTest


def now():
    return datetime.datetime.now(datetime.timezone.utc)


class ChoiceTest(TillTest):
    def quiet_moment(self):
        """A time for --until that is well after all inputs so far, and well before the next."""
        moment = now() + datetime.timedelta(seconds=0.5)
        wait_until("it has passed", lambda: now() > moment + datetime.timedelta(seconds=0.5))
        return moment.isoformat()

    def fork_a_payroll(self, *flags, is_continued=False, late_hosts=()):
        """Returns who was paid. The tenant releases the fork as soon as that is allowed."""
        cluster, merchant = self.start(hosts=3, archivers=1), self.enterContext(Merchant())
        cluster.run("deploy", "shop", wasm("payroll"), f"--env=BANK={merchant.origin}/", "--allow-call", merchant.origin,
                    *flags)
        cluster.insist("shop", "POST", "/")
        cluster.run("backup", "shop", cluster.folder / "backup")
        merchant.await_post("2")
        cluster.run("stop", "shop", "--yes")
        cluster.run("restore", "shop", cluster.folder / "backup")
        for host in late_hosts:
            cluster.run("inject", host, "--delay=150ms")
        if is_continued:
            wait_until("a call is held", lambda: cluster.report("calls", "shop")["held"])
            cluster.run("calls", "shop", "--answer=all", "--status=200")
            cluster.run("restore", "shop", "--from-archive", "--replace")

        def review():
            cluster.run("calls", "shop", "--answer=all", "--status=200", check=False)
            cluster.run("calls", "shop", "--release", check=False)
            return "all are paid" in cluster.run("logs", "shop").stdout
        wait_until("the fork's job has ended", review)
        return [body for body, _, _ in merchant.posts]

    def names(self):
        return sorted(guest["name"] for guest in self.cluster.status()["guests"])

    def lose_site(self):
        self.destroy_site()
        self.cluster.up()

    def cut_from_etcd(self, *archivers, cut=True):
        for archiver in archivers:
            self.cluster.admin(archiver, "PUT", "/v1/fault", {"cut_etcd": cut})


class OneGuest(ChoiceTest):
    def test_a_silent_set_may_have_a_later_namesake(self):
        cluster, sets = self.start(hosts=3, archivers=6), []
        while len(set(sets)) < 2:
            cluster.deploy("till")
            sets.append(tuple(cluster.guest("till")["archive"]["archivers"]))
            if sets[-1] != sets[0]:
                self.assertEqual(self.pay(), 1)
            cluster.run("stop", "till", "--yes")
        cluster.send(signal.SIGSTOP, *sets[-1])
        done = cluster.run("restore", "till", "--from-archive", check=False)
        cluster.send(signal.SIGCONT, *sets[-1])
        self.assertRefused(done, "start the others")
        cluster.run("restore", "till", "--from-archive")
        self.assertEqual(self.pay(), 2)

    def test_the_end_of_a_stale_log_does_not_stand_for_a_later_time(self):
        cluster = self.start(hosts=3, gateways=1, archivers=3)
        cluster.deploy("till", "payments", "--retention-hours=1")
        self.assertEqual(self.pay(), 1)
        self.await_archived()
        self.quiet_moment()
        cluster.kill("a3")
        stale = shutil.copytree(cluster.folder / "archive/a3", cluster.folder / "stale")
        self.assertEqual(self.pay(), 2)
        wanted = self.quiet_moment()
        # The backup and the new gateway cut the log, so a1 gets only what comes later.
        cluster.run("backup", "till", cluster.folder / "backup")
        self.assertEqual(self.pay(), 3)
        cluster.kill("a1", "g1")
        shutil.rmtree(cluster.folder / "archive/a1")
        cluster.up()
        self.await_archived()
        cluster.run("stop", "till", "--yes")
        cluster.kill("a3")
        shutil.rmtree(cluster.folder / "archive/a3")
        stale.rename(cluster.folder / "archive/a3")
        cluster.up()

        cluster.kill("a2")
        if cluster.run("restore", "till", "--until", wanted, check=False).returncode != 0:
            cluster.up()
            cluster.run("restore", "till", "--until", wanted)
        self.assertEqual(self.pay(), 3)

    def test_an_idle_time_before_a_continuation_can_be_gone_back_to(self):
        self.start(hosts=3, archivers=3).deploy("till", "payments", "--retention-hours=1")
        self.assertEqual(self.pay(), 1)
        self.cluster.run("stop", "till", "--yes")
        wanted = self.quiet_moment()
        self.cluster.run("restore", "till", "--from-archive")
        self.assertEqual(self.pay(), 2)
        self.cluster.run("restore", "till", "--until", wanted, "--replace")
        self.assertEqual(self.pay(), 2)

    def assert_fork_from_before_the_first_origin_doubts_keys(self, from_file):
        cluster, key = self.start(hosts=3, archivers=1), fresh_key()
        cluster.deploy("shop", "checkout", f"--env=ISSUER_URL={self.bank.origin}/", "--retention-hours=1")
        cluster.run("backup", "shop", cluster.folder / "backup")
        source = [cluster.folder / "backup"] if from_file else ["--until", self.quiet_moment()]
        cluster.run("upgrade", "shop", "--allow-call", self.bank.origin)
        self.assertEqual(self.charge(1, key).status, 200)
        cluster.run("stop", "shop", "--yes")
        url = cluster.report("restore", "shop", *source)["url"]
        cluster.run("upgrade", "shop", "--allow-call", self.bank.origin)
        repeat = request("POST", url + "/charge", {"card": 1, "amount": 5}, key)
        self.assertEqual((repeat.status, self.bank.arrivals), (423, [1]))

    def test_a_fork_to_before_the_first_origin_doubts_keys_once_it_may_call(self):
        self.assert_fork_from_before_the_first_origin_doubts_keys(from_file=False)

    def test_so_does_one_from_a_file(self):
        self.assert_fork_from_before_the_first_origin_doubts_keys(from_file=True)

    def test_a_guest_with_all_the_secrets_that_fit_is_restored(self):
        cluster = self.start(hosts=3, archivers=1)
        file = cluster.folder / "secret"
        file.write_text("k" * 100)
        cluster.deploy("till", "payments", *(f"--secret=merchant-{n:03}={file}" for n in range(195)))
        for number in range(195, 250):
            done = cluster.run("secret", "set", "till", f"merchant-{number}", file, check=False)
            if done.returncode:
                break
        self.assertRefused(done, "24 KiB")
        cluster.run("stop", "till", "--yes")
        cluster.run("restore", "till", "--from-archive")
        file.write_text("n" * 100)
        cluster.run("secret", "set", "till", "merchant-000", file)
        cluster.run("stop", "till", "--yes", "--backup", cluster.folder / "backup", "--plain")
        cluster.run("restore", "till", cluster.folder / "backup", "--continue")


class Sites(ChoiceTest):
    def test_no_guest_is_denied_until_all_are_back_whoever_leads(self):
        cluster = self.start(hosts=7, gateways=1, archivers=1, controllers=2)
        for name in ("till", "vault"):
            cluster.deploy(name)
        self.await_archived()
        self.lose_site()
        url = cluster.report("restore", "till", "--from-archive", "--accept-loss")["url"]
        self.assertEqual(self.pay(), 1)
        self.assertEqual(request("GET", url.replace("till", "vault") + "/").status, 503)
        cluster.kill(cluster.leader())
        cluster.run("restore", "vault", "--from-archive")
        wait_until("strangers are denied", lambda: request("GET", url.replace("till", "nobody") + "/").status == 404)

    def test_a_stop_while_no_archiver_reaches_etcd_outlasts_the_site(self):
        cluster = self.start(hosts=3, archivers=1)
        cluster.deploy("till")
        self.await_archived()
        self.cut_from_etcd("a1")
        cluster.run("stop", "till", "--yes")
        self.lose_site()
        cluster.run("restore", "--site")
        self.assertEqual(self.names(), [])

    def test_a_guest_that_archivers_know_only_by_its_feed_comes_back(self):
        cluster = self.start(hosts=7, archivers=3)
        cluster.deploy("earlier")
        self.cut_from_etcd("a1", "a2", "a3")
        cluster.deploy("till", "payments", "--archive=all")
        self.assertEqual(self.pay(), 1)
        self.lose_site()
        cluster.run("restore", "--site")
        self.assertEqual(self.names(), ["earlier", "till"])
        self.assertEqual(self.pay(), 2)

    def test_a_stop_that_no_archiver_saw_in_etcd_stands(self):
        cluster = self.start(hosts=7, archivers=3)
        for name in ("earlier", "till"):
            cluster.deploy(name)
        self.await_archived()
        self.cut_from_etcd("a1", "a2", "a3")
        cluster.deploy("unseen")
        for name in ("till", "unseen"):
            cluster.run("stop", name, "--yes")
        self.lose_site()
        cluster.run("restore", "--site")
        self.assertEqual(self.names(), ["earlier"])

    def test_but_not_if_another_archiver_saw_its_stop(self):
        cluster = self.start(hosts=7, archivers=3)
        cluster.deploy("earlier")
        self.cut_from_etcd("a3")
        cluster.deploy("till")
        self.await_archived()
        cluster.run("stop", "till", "--yes")
        self.quiet_moment()
        self.lose_site()
        cluster.run("restore", "--site")
        self.assertEqual(self.names(), ["earlier"])

    def test_an_archiver_that_missed_a_whole_site_revives_no_guest_that_was_stopped_there(self):
        cluster = self.start(hosts=7, archivers=3)
        cluster.deploy("till")
        cluster.kill("a3")
        cluster.deploy("closed")
        cluster.up()
        self.await_archived()
        self.destroy_site()
        away = (cluster.folder / "archive/a3").rename(cluster.folder / "away")
        cluster.up()
        cluster.run("restore", "--site")
        cluster.run("stop", "closed", "--yes")
        self.quiet_moment()
        self.destroy_site()
        shutil.rmtree(cluster.folder / "archive/a3")
        away.rename(cluster.folder / "archive/a3")
        cluster.up()
        cluster.run("restore", "--site")
        self.assertEqual(self.names(), ["till"])
