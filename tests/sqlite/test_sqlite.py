"""SQLite, unmodified, keeps a ledger in /data through whatever happens to its guest."""

import concurrent.futures
import itertools
import threading
import unittest

from harness import BUILD, ClusterTest, fresh_key, wait_until

MODULE = BUILD / "tests/sqlite/sql.wasm"
SCHEMA = """
    CREATE TABLE account(id INTEGER PRIMARY KEY, balance INTEGER);
    CREATE TABLE entry(number INTEGER, memo BLOB);
    CREATE INDEX by_memo ON entry(memo);
    WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 999)
    INSERT INTO account SELECT i, 1000 FROM n"""
# With so small a cache, a transaction that has not ended has changed the database's file already.
SPOIL = """
    PRAGMA cache_size = 2; BEGIN; UPDATE account SET balance = 0;
    INSERT INTO entry SELECT -1, randomblob(300) FROM account;"""


def transfer(number):
    return f"""BEGIN;
        UPDATE account SET balance = balance - 1 WHERE id = 0;
        UPDATE account SET balance = balance + 1 WHERE id = {number % 999 + 1};
        INSERT INTO entry VALUES ({number}, randomblob(200));
        COMMIT"""


@unittest.skipUnless(MODULE.exists(), "there is no source of SQLite: run `make sqlite-source`")
class Ledger(ClusterTest):
    def setUp(self):
        self.numbers = itertools.count()
        self.paid = []

    def sql(self, text, status=200, key=None, path="/"):
        reply = self.cluster.insist("bank", "POST", path, text, key)
        self.assertEqual(reply.status, status, reply.body)
        return reply.body.decode()

    def pay_until(self, stop):
        while not stop.is_set():
            number, key = next(self.numbers), fresh_key()
            self.sql(transfer(number), key=key)
            self.paid.append((number, key))

    def survives(self, event):
        """Four clients pay before, during and after it. Each payment must be there once."""
        def await_payments():
            goal = len(self.paid) + 40
            wait_until("more is paid", lambda: len(self.paid) >= goal or any(c.done() for c in clients))

        stop = threading.Event()
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            clients = [pool.submit(self.pay_until, stop) for _ in range(4)]
            try:
                await_payments()
                event()
                await_payments()
            finally:
                stop.set()
        for client in clients:
            client.result()
        self.assertEqual(self.sql("PRAGMA integrity_check"), "ok\n")
        self.assertEqual(self.sql("SELECT sum(balance), min(balance) FROM account"),
                         f"1000000|{1000 - len(self.paid)}\n")
        self.assertEqual(self.sql("SELECT number FROM entry ORDER BY number").split(),
                         [str(number) for number, _ in sorted(self.paid)])

    def lose_power(self):
        self.cluster.kill(*self.cluster.ids(""))
        self.cluster.up()

    def test_statements_that_need_temporary_files_work(self):
        self.start(hosts=3, gateways=1).run("deploy", "bank", MODULE)
        self.sql("""CREATE TABLE memo(text CHECK(text IS NOT NULL));
            WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
            INSERT INTO memo SELECT randomblob(100) FROM n""")
        self.sql("BEGIN; UPDATE memo SET text = hex(text); UPDATE memo SET text = lower(text); COMMIT")

    def test_each_program_draws_its_own_numbers_and_so_knows_its_own_journal(self):
        self.start(hosts=3, gateways=1).run("deploy", "bank", MODULE, "--restart-on-crash")
        self.sql(SCHEMA)
        # Only a random number then tells a journal's records from those that an earlier transaction left in its file.
        unsynced = "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = PERSIST; PRAGMA synchronous = OFF;"
        drawn = set()
        for turn in range(1, 5):
            self.sql(unsynced + "UPDATE account SET balance = balance + 1")
            drawn.add(self.sql("SELECT hex(randomblob(16))"))
            self.sql("SELECT call(); SELECT crash()", status=502)
            self.sql(unsynced + "BEGIN; UPDATE account SET balance = 0 WHERE id = 0; SELECT call(); SELECT crash()", status=502)
            self.assertEqual(self.sql("SELECT sum(balance) FROM account"), f"{1_000_000 + 1000 * turn}\n")
            self.sql("SELECT call(); SELECT crash()", status=502)
        self.assertEqual(len(drawn), 4)

    def test_a_connections_lock_keeps_others_out_and_ends_with_its_program(self):
        self.start(hosts=3, gateways=1).run("deploy", "bank", MODULE, "--restart-on-crash")
        self.sql("CREATE TABLE entry(amount)")
        for end, status in (("COMMIT", 200), ("SELECT call(); SELECT crash()", 502)):
            self.sql("BEGIN IMMEDIATE; INSERT INTO entry VALUES (-300)", path="/other")
            self.assertEqual(self.sql("INSERT INTO entry VALUES (10)", status=400), "database is locked")
            self.sql(end, status, path="/other")
            self.sql("INSERT INTO entry VALUES (10)")
        self.assertEqual(self.sql("SELECT amount FROM entry ORDER BY rowid").split(), ["-300", "10", "10"])

    def test_local_time_is_refused_if_tz_names_another_zone_than_utc(self):
        self.start(hosts=3, gateways=1).run("deploy", "bank", MODULE, "--restart-on-crash", "--env=TZ=Asia/Tokyo")
        self.assertEqual(self.sql("SELECT time(3600, 'unixepoch')"), "01:00:00\n")
        self.sql("SELECT time(3600, 'unixepoch', 'localtime')", status=500)
        self.cluster.run("upgrade", "bank", "--unset-env=TZ", "--discard-memory")
        self.assertEqual(self.sql("SELECT time(3600, 'unixepoch', 'localtime')"), "01:00:00\n")

    def test_it_outlives_an_upgrade_crashes_a_full_folder_a_loss_of_power_and_a_restore(self):
        first = self.start(hosts=3, gateways=1)
        first.run("deploy", "bank", MODULE, "--restart-on-crash", "--data-mib=16")
        self.sql(SCHEMA)
        self.survives(lambda: first.run("upgrade", "bank", MODULE, "--env=RELEASE=2"))
        self.survives(lambda: self.sql(SPOIL + "SELECT crash()", status=500))
        # After a call, no replay can undo the request. The next program finds SQLite's journal.
        self.survives(lambda: self.sql(SPOIL + "SELECT call(); SELECT crash()", status=502))
        self.assertIn("starts again on its files", first.run("logs", "bank").stdout)
        self.survives(lambda: self.assertIn("disk is full", self.sql(
            "CREATE TABLE large AS SELECT zeroblob(20000) FROM account", status=400)))
        self.survives(self.lose_power)

        first.run("backup", "bank", first.folder / "bank.backup")
        first.down()
        self.start(hosts=3, gateways=1).run("restore", "bank", first.folder / "bank.backup")
        number, key = self.paid[-1]
        self.survives(lambda: self.sql(transfer(number), key=key))
