"""A Go server with jobs in the background, which uses Ready and OnStop."""

import time

from harness import BUILD, ClusterTest, Outside, wait_until


class Bank(Outside.Handler):
    def do_POST(self):
        self.server.charged.append(self.path)
        time.sleep(0.02)
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")


class Jobs(ClusterTest):
    SHARED = {"hosts": 3}

    def serve(self, *flags):
        self.cluster.run("deploy", "server", BUILD / "languages/jobs-go.wasm", "--listen", "--mips=100", *flags)
        self.addCleanup(self.cluster.run, "stop", "server", "--yes")

    def get(self, path):
        return self.cluster.insist("server", "GET", path).body

    def upgrade(self, *flags, check=True):
        return self.cluster.run("upgrade", "server", *flags, check=check)

    def test_workers_that_never_rest_bar_neither_requests_nor_a_save(self):
        self.serve("--env=GOGC=off")
        self.get("/churn-later")
        wait_until("they have begun", lambda: "churning" in self.cluster.run("logs", "server").stdout)
        self.assertEqual(self.get("/book"), b"1")
        self.upgrade()
        self.assertEqual(self.get("/book"), b"2")

    def test_a_migration_that_fails_while_the_server_listens_is_undone(self):
        self.serve()
        self.get("/book")
        self.assertRefused(self.upgrade("--env=MIGRATION_FAILS=1", check=False), "as it started")
        self.assertEqual(self.get("/book"), b"2")

    def test_a_warm_up_may_outlast_the_time_to_start(self):
        self.serve()
        self.get("/book")
        self.upgrade("--env=WARMS_UP=1", "--time-limit=1500ms")
        self.assertEqual(self.get("/book"), b"2")

    def open_bank(self):
        bank = self.enterContext(Outside(is_held=None))
        bank.RequestHandlerClass, bank.charged = Bank, []
        return bank

    def test_the_hooks_own_call_leaves_after_the_upgrade(self):
        bank = self.open_bank()
        self.serve("--allow-call", bank.origin, f"--env=SAYS_GOODBYE={bank.origin}/goodbye")
        self.upgrade()
        wait_until("it has left", lambda: bank.charged == ["/goodbye"])

    def charge(self, path):
        bank = self.open_bank()
        self.serve("--allow-call", bank.origin)
        self.get(f"{path}?{bank.origin}/")
        return bank

    def assertUpgradeBooksEveryCharge(self, bank):
        wait_until("the job has begun", lambda: len(bank.charged) > 2)
        self.upgrade("--time-limit=30s")
        self.assertEqual(int(self.get("/book")), len(bank.charged) + 1)

    def test_a_call_that_a_job_begins_before_the_word_to_save_is_read_is_refused(self):
        self.assertUpgradeBooksEveryCharge(self.charge("/charge-after-a-poll"))

    def test_a_call_that_a_job_begins_while_the_hook_waits_for_it_is_refused(self):
        self.assertUpgradeBooksEveryCharge(self.charge("/charge-after-a-sleep"))

    def test_a_job_that_is_stopped_in_mid_call_books_every_charge(self):
        bank = self.charge("/charge")
        self.get("/churn")
        self.assertRefused(self.upgrade("--env=MIGRATION_FAILS=1", "--time-limit=30s", check=False), "as it started")
        before = len(bank.charged)
        wait_until("the job goes on", lambda: len(bank.charged) > before + 2)
        self.upgrade("--time-limit=30s")
        self.assertEqual(int(self.get("/book")), len(bank.charged) + 1)
