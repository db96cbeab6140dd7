"""A feed on real clusters, into a real PostgreSQL. See docs/feed.md."""

import concurrent.futures
import itertools
import socket
import threading
import time

from harness import PATIENCE, ClusterTest, request, wait_until, wasm
from reports import Reports


def digest_of(keys):
    """As tests/cluster/guests/store_digest.h has it."""
    digest = 0
    for part in itertools.chain.from_iterable(sorted(keys.items())):
        for number in (*part, len(part)):
            digest = (digest * 1099511628211 + number) % 2**64
    return f"{len(keys)} keys {digest:x}".encode()


class FedTest(ClusterTest):
    def setUp(self):
        self.reports = self.enterContext(Reports())

    def ask(self, path, body, name="shop"):
        reply = self.cluster.insist(name, "POST", path, body)
        self.assertEqual(reply.status, 200, reply.body)
        return reply.body

    def feed(self):
        return self.cluster.report("usage", "shop")["feed"]

    def began(self):
        return self.reports.rows("select began from feed where not is_copying")


class Ledger(FedTest):
    def open_shop(self):
        self.cluster.deploy("shop", "fed_ledger", "--restart-on-crash", *self.reports.flags())

    def store(self):
        keys = {}
        while page := self.ask("/list", (max(keys, default=b"") + b"\0").decode()):
            keys.update(line.split(b" ", 1) for line in page.splitlines())
        return keys

    def await_exact_copy(self):
        store = self.store()
        wait_until("PostgreSQL has exactly the store", lambda: self.reports.keys() == store)
        return store

    def pay_until(self, enough, client):
        for number in itertools.takewhile(lambda _: not enough.is_set(), itertools.count()):
            self.ask("/pay", f"{client}-{number} m{number % 7} {number + 1}")
            if number % 5 == 0:
                self.ask("/void", f"{client}-{number}")

    def await_progress(self):
        """The settlement must add up at every look, since the copy is always as of one commit."""
        def count():
            settlement = self.reports.settlement()
            self.assertTrue(all(adds_up for *_, adds_up in settlement), settlement)
            return sum(payments for _, payments, *_ in settlement)
        wanted = count() + 40
        wait_until("PostgreSQL has more payments", lambda: count() >= wanted)

    def test_postgresql_ends_with_exactly_the_store_through_an_upgrade_lost_nodes_and_a_restore(self):
        cluster = self.start(hosts=4, gateways=2, archivers=1)
        self.open_shop()
        enough = threading.Event()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            clients = [pool.submit(self.pay_until, enough, client) for client in "abcd"]
            try:
                self.await_progress()
                cluster.run("backup", "shop", cluster.folder / "backup", "--plain")
                cluster.run("upgrade", "shop", "--env=VERSION=2")
                self.await_progress()
                cluster.kill(cluster.seats("shop")[0])
                self.await_progress()
                cluster.await_whole()
                cluster.kill(cluster.guest("shop")["gateway"])
                self.await_progress()
                self.reports.stop_receiver()
                self.ask("/pay", "unseen m1 5")
                self.reports.start_receiver()
                self.await_progress()
            finally:
                enough.set()
            for client in clients:
                client.result()
        before = self.await_exact_copy()
        self.assertEqual(self.began(), [("start",)])

        cluster.run("stop", "shop", "--yes")
        cluster.run("restore", "shop", cluster.folder / "backup")
        # The tenant reviews the fork against what the original left. The feed is no part of that.
        wait_until("the feed waits", lambda: (self.feed() or {}).get("state") == "beginning")
        self.assertEqual(cluster.report("calls", "shop")["calls"], [])
        self.assertEqual(self.reports.keys(), before)
        cluster.run("calls", "shop", "--release", "--accept-keys")
        self.ask("/pay", "after m1 5")
        self.assertNotIn(b"payment/unseen", self.await_exact_copy())
        self.assertEqual(self.began(), [("fork",)])

    def test_a_guest_that_goes_on_from_the_archive_says_so(self):
        cluster = self.start(hosts=3, archivers=1)
        self.open_shop()
        self.ask("/pay", "1 m 5")
        self.await_exact_copy()
        cluster.run("stop", "shop", "--yes")
        cluster.run("restore", "shop", "--from-archive")
        self.ask("/pay", "2 m 7")
        self.await_exact_copy()
        self.assertEqual((self.began(), self.reports.settlement()), ([("restore",)], [("m", 2, 12, True)]))

    def test_a_copy_under_another_name_leaves_the_originals_receiver_alone(self):
        cluster = self.start(hosts=7)
        self.open_shop()
        self.ask("/pay", "1 m 5")
        self.await_exact_copy()
        cluster.run("backup", "shop", cluster.folder / "backup", "--plain")
        self.assertIn("takes over no feed", cluster.run("restore", "staging", cluster.folder / "backup").stderr)
        self.assertEqual((cluster.guest("staging")["feed"], cluster.guest("shop")["feed"]), ("", self.reports.origin + "/"))
        cluster.run("calls", "staging", "--release", "--accept-keys")
        cluster.run("upgrade", "staging", *self.reports.flags())
        wait_until("it is refused", lambda: "the last with status 403" in cluster.run("usage", "staging").stdout)
        self.assertEqual(self.began(), [("start",)])


class Scribe(FedTest):
    def await_exact_copy(self):
        digest = self.ask("/", "h")
        wait_until("the feed is current", lambda: (self.feed() or {}).get("state") == "current")
        wait_until("PostgreSQL has exactly the store", lambda: digest_of(self.reports.keys()) == digest)

    def test_one_is_added_to_a_running_guest_outlasts_a_gap_and_is_removed(self):
        cluster = self.start(hosts=3)
        cluster.deploy("shop", "scribe", "--memory-mib=16")
        self.ask("/", "m 3000 30 p large 1048576 p empty 0 c")
        cluster.run("upgrade", "shop", *self.reports.flags())
        self.await_exact_copy()
        self.ask("/", "p large 700000 d empty c p large 600000 c p large 1 p other 300000 c d other c")
        self.await_exact_copy()
        self.assertIn("The feed of shop is current.", cluster.run("status").stdout)

        self.reports.stop_receiver()
        self.ask("/", "d many/000000007 c")
        wait_until("the status says why", lambda: "the last with no response" in cluster.run("status").stdout)
        self.assertRegex(cluster.run("logs", "shop").stdout, r"the feed's batch \d+ was not taken: .*refused")
        self.ask("/", "p large 1000000 c " * 5 + "p large 9 c")
        self.reports.start_receiver()
        wait_until("the copy has begun again", lambda: self.began() == [("gap",)])
        self.await_exact_copy()

        self.reports.rows("delete from feed returning *")
        self.ask("/", "p asked 1 c")
        self.await_exact_copy()
        self.assertEqual((self.began(), self.feed()["gaps"]), ([("start",)], 1))
        cluster.run("upgrade", "shop", "--no-feed")
        wait_until("it has no feed", lambda: self.feed() is None)

    def test_the_receiver_takes_no_batch_that_is_not_signed_with_its_key(self):
        batch = {"guest": "shop", "instance": "a", "born": 1, "batch": 1, "begins": "start"}
        forged = {"Webhook-Timestamp": str(int(time.time())), "Webhook-Signature": "v1,AAAA"}
        self.assertEqual(request("POST", self.reports.origin, batch, forged).status, 401)
        self.assertEqual(self.reports.rows("select * from feed"), [])


class Moves(ClusterTest):
    def test_a_planned_move_does_not_wait_for_a_receiver_that_hangs(self):
        cluster = self.start(hosts=3)
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        listener.settimeout(PATIENCE)
        origin = f"http://127.0.0.1:{listener.getsockname()[1]}"
        cluster.deploy("shop", "scribe", f"--allow-call={origin}", f"--feed={origin}/")
        self.enterContext(listener.accept()[0])
        # A stop waits for as long as this is true. The attempt fails only after 30 s.
        wait_until("it has no open work", lambda: not cluster.report("calls", "shop")["has_open_work"])
        self.assertEqual(cluster.report("usage", "shop")["call_results"], [])
        cluster.run("stop", "shop", "--yes", "--backup", cluster.folder / "backup")
        cluster.run("restore", "shop", cluster.folder / "backup", "--continue")
        self.assertEqual(cluster.guest("shop")["feed"], f"{origin}/")


class Mistakes(ClusterTest):
    def test_each_is_refused_with_its_cause_and_changes_nothing(self):
        cluster = self.start(hosts=3)
        origin = "http://127.0.0.1:9"
        self.assertRefused(cluster.run("deploy", "shop", wasm("scribe"), f"--feed={origin}/", check=False), "--allow-call")
        cluster.deploy("shop", "scribe", f"--allow-call={origin}")
        lines, broken = cluster.folder / "lines", cluster.folder / "broken"
        lines.write_text("Bearer a\r\nInjected: b\n")
        broken.write_text("whsec_!")
        for flags, words in [
                (["--feed=reports.example/feed"], "takes a URL"),
                (["--feed=ftp://127.0.0.1:9/"], "takes a URL"),
                ([f"--feed={origin}/a b"], "takes a URL"),
                ([f"--feed={origin}/{'a' * 3000}"], "takes a URL"),
                (["--feed=http://me:hunter2@127.0.0.1:9/"], "--secret feed-authorization=FILE"),
                (["--feed=http://127.0.0.1:10/"], "--allow-call"),
                ([f"--feed={origin}/", "--no-calls"], "--allow-call"),
                ([f"--feed={origin}/", "--no-feed"], "only one of"),
                ([f"--feed={origin}/", "--open-calls=4"], "at least 16"),
                ([f"--feed={origin}/", f"--secret=feed-authorization={lines}"], "one line"),
                ([f"--feed={origin}/", f"--secret=feed-signing-key={broken}"], "base64")]:
            with self.subTest(flags):
                done = cluster.run("upgrade", "shop", *flags, check=False)
                self.assertRefused(done, words)
                self.assertNotIn("hunter2", done.stderr)
        self.assertEqual((cluster.guest("shop")["revision"], cluster.guest("shop")["feed"]), (0, ""))
