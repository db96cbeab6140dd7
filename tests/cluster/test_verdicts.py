"""A restore that may lack something says so, and waits for its user's word."""

import re
import time

from harness import fresh_key, request, wait_until, wasm
from sites import SiteTest
from tills import PAYMENT


class VerdictTest(SiteTest):
    def assertWaits(self, hold, name="till"):
        guest = self.cluster.guest(name)
        self.assertEqual(guest["hold"], hold)
        self.assertEqual(request("POST", guest["url"] + "/transfer", PAYMENT).status, 503)


class LostSites(VerdictTest):
    def lose_a_till(self, *flags, archivers=3):
        self.start(hosts=3, archivers=archivers)
        self.assertEqual(self.as_ann("deploy", "till", wasm("payments"), *flags).returncode, 0)
        self.pay()
        self.await_archived()
        time.sleep(1)  # The archive's usual lag.
        self.lose_site()
        self.open_new_site(*self.cluster.ids("a"))

    def test_a_guest_names_its_moment_and_waits_for_its_tenant(self):
        self.lose_a_till()
        said = self.cluster.run("restore", "--site").stdout
        [moment] = re.findall(r"(as it was at \S+Z)\. Replies that it gave after that moment may be missing", said)
        self.assertIn("1 waits for `tercet calls NAME --release`", said)
        self.assertWaits("possible-loss")
        self.assertRegex(self.as_ann("status").stdout, r"till +in review")
        self.assertIn("may lack its last replies", self.as_ann("calls", "till").stdout)
        self.assertIn(moment, self.as_ann("history").stdout)
        self.assertEqual(self.as_ann("calls", "till", "--release").returncode, 0)
        self.assertEqual(self.pay(), 2)

    def test_no_other_command_ends_that_wait(self):
        self.lose_a_till()
        self.restore()
        self.stop_onto_a_full_disk("till")
        self.cluster.run("upgrade", "till", "--rate-limit=77")
        self.assertEqual(self.restore("--replace").returncode, 0)
        self.cluster.run("stop", "till", "--yes")
        self.assertIn("may be missing", self.restore().stdout)
        self.assertWaits("possible-loss")

    def test_a_loss_that_is_accepted_is_still_named(self):
        self.lose_a_till(archivers=1)
        self.assertIn("may be missing", self.cluster.run("restore", "--site", "--accept-loss").stdout)
        self.assertEqual(self.pay(), 2)

    def test_a_guest_that_archives_all_replies_serves_unasked(self):
        self.lose_a_till("--archive=all")
        self.assertNotIn("may be missing", self.cluster.run("restore", "--site").stdout)
        self.assertEqual(self.pay(), 2)

    def test_an_open_call_is_sent_again_only_after_the_release(self):
        cluster, key = self.start(hosts=3, archivers=3), fresh_key()
        url = self.open_shop("shop")
        self.bank.held.add(1)
        request("POST", url + "/charge", {"card": 1, "amount": 5}, key | {"Prefer": "respond-async"})
        wait_until("the bank has the call", lambda: self.bank.arrivals)
        self.lose_site()
        self.bank.held.clear()
        self.open_new_site(*cluster.ids("a"))
        self.restore(name="shop")
        wait_until("the call is held", lambda: cluster.report("calls", "shop")["held"])
        self.assertEqual(self.bank.arrivals, [1])
        cluster.run("calls", "shop", "--release")
        self.assertEqual((self.charge(1, key).status, len(self.bank.keys[1])), (200, 1))


class Stops(VerdictTest):
    def test_only_a_stop_that_did_not_wait_for_the_archive_may_lose_replies(self):
        cluster = self.start(hosts=3, archivers=1)
        cluster.deploy("till")
        self.pay()
        cluster.run("stop", "till", "--yes")
        self.assertRestores(1)
        self.assertRestores(2, "--replace")
        self.await_archived()
        self.end("a1")
        self.assertEqual(self.pay(), 4)
        cluster.run("stop", "till", "--yes", "--force")
        self.launch("a1")
        self.assertIn("may be missing", self.restore().stdout)
        self.assertWaits("possible-loss")


class Reviews(VerdictTest):
    def test_a_tenants_status_shows_a_review(self):
        cluster = self.start(hosts=7, archivers=1)
        self.open_shop("shop", "--tenant=ann")
        cluster.run("backup", "shop", file := cluster.folder / "backup")
        cluster.run("restore", "copy", file, "--tenant=ann")
        self.assertWaits("review", "copy")
        shown = self.as_ann("status").stdout
        self.assertRegex(shown, r"copy +in review .*\nshop +serving")
        self.assertIn("see `tercet calls copy`", shown)


class Secrets(VerdictTest):
    def test_a_backup_of_a_guest_with_secrets_needs_a_password_or_plain(self):
        cluster, value = self.start(hosts=7, archivers=1), b"sk_live_0f1e2d3c4b5a69788796"
        file, password = cluster.folder / "backup", cluster.folder / "password"
        (secret := cluster.folder / "api.txt").write_bytes(value)
        password.write_text("sesame")
        cluster.deploy("shop", "notifier", f"--secret=api={secret}", "--env=VERSION=1")
        self.assertEqual(cluster.insist("shop", "POST", "/secret", "api").body, value)
        for command in (["backup", "shop", file], ["backup", "--all", file], ["stop", "shop", "--yes", "--backup", file]):
            self.assertRefused(cluster.run(*command, check=False), "--password-file", "--plain")
            self.assertFalse(file.exists())
        self.assertNotIn("hold", cluster.run("history").stdout)
        cluster.run("backup", "shop", file, "--password-file", password)
        self.assertNotIn(value, file.read_bytes())
        cluster.run("stop", "shop", "--yes", "--backup", file, "--plain")
        cluster.run("restore", "shop", file, "--continue")
        self.assertEqual(cluster.insist("shop", "POST", "/secret", "api").body, value)
