"""Open bugs of the known issues that take only plain commands, and no fault."""

import concurrent.futures

from harness import ClusterTest, tercet, wait_until
from notifier_cases import Merchant
from open_bugs import demand, open_bug


class Commands(ClusterTest):
    @open_bug
    def test_a_guest_with_all_the_secrets_that_fit_is_restored(self):
        cluster = self.start(hosts=3, archivers=1)
        file = cluster.folder / "secret"
        file.write_text("k" * 100)
        cluster.deploy("shop", "payments", *(f"--secret=merchant-{n:03}={file}" for n in range(195)))
        for number in range(195, 250):
            done = cluster.run("secret", "set", "shop", f"merchant-{number}", file, check=False)
            if done.returncode:
                break
        self.assertRefused(done, "24 KiB")
        cluster.run("stop", "shop", "--yes")
        done = cluster.run("restore", "shop", "--from-archive", check=False)
        demand("24 KiB" not in done.stderr, done.stderr)

    @open_bug
    def test_a_password_in_utf16_is_refused_or_opens_its_backup(self):
        cluster = self.start(hosts=3)
        first, typed, backup = (cluster.folder / name for name in ("first", "typed", "shop.backup"))
        first.write_bytes("\ufeffseven green doors\r\n".encode("utf-16-le"))
        typed.write_text("seven green doors\n")
        cluster.deploy("shop")
        made = cluster.run("backup", "shop", backup, "--password-file", first, check=False)
        if made.returncode:
            self.assertRefused(made, "UTF")
            return
        done = cluster.run("restore", "copy", backup, "--password-file", typed, check=False)
        demand("password" not in done.stderr, done.stderr)

    @open_bug
    def test_a_token_that_cannot_be_written_leaves_the_former_in_force(self):
        cluster = self.start(hosts=3)
        file = cluster.folder / "ann.json"
        cluster.run("token", "ann", "--out", file)
        tercet("status", "--cluster", file)
        self.assertRefused(cluster.run("token", "ann", "--out", cluster.folder / "missing/ann.json", check=False), "missing")
        done = tercet("status", "--cluster", file, check=False)
        demand(done.returncode == 0, done.stderr)


class Calls(ClusterTest):
    def setUp(self):
        self.merchant = self.enterContext(Merchant())
        self.start(hosts=3).deploy("shop", "notifier", "--env=VERSION=1", "--overlap", "--restart-on-crash",
                                   "--allow-call", self.merchant.origin)
        self.assertEqual(self.charge("/quick").status, 200)

    def charge(self, path):
        return self.cluster.insist("shop", "POST", "/charge", self.merchant.origin + path)

    @open_bug
    def test_a_call_has_a_user_agent(self):
        _, _, headers = self.merchant.posts[0]
        demand("User-Agent" in headers, f"its headers are {headers.keys()}")

    @open_bug
    def test_a_forced_upgrade_that_is_undone_spares_an_overlapped_program(self):
        pool = self.enterContext(concurrent.futures.ThreadPoolExecutor())
        self.addCleanup(self.merchant.answering.set)
        slow = pool.submit(self.charge, "/held")
        wait_until("the slow call has left", lambda: len(self.merchant.posts) == 2)
        self.cluster.run("upgrade", "shop", "--env=VERSION=2")
        self.assertRefused(self.cluster.run("upgrade", "shop", "--unset-env=VERSION", "--force", check=False), "not upgraded")
        self.merchant.answering.set()
        demand(slow.result().status == 200, f"a client whose card was charged got {slow.result().status}")
