"""One table of cases gives the same books in every language, whatever befalls the guest. books/guest.c lists its routes."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BUILD, ClusterTest, tercet, wait_until
from notifier_cases import Merchant

MISHAP = None

# Each row is a route, its argument, and what the books then gain.
CASES = [
    ("/add", "a/1", {"a/1": "+"}),
    ("/add", "a/2", {"a/2": "+"}),
    ("/drop", "a/3", {}),
    ("/add", "b", {"b": "+"}),
    ("/scan", "a/", {"a/1": "s", "a/2": "s"}),
    ("/set", "C -3000 A -1000 B -2000 X 3600000 Y 3600000", {"fired": "CBA"}),
    ("/secret", "word", {"secrets": "old"}),
    ("/charge", "now", {"charges": "200,"}),
    ("/later", "held", {}),
    (MISHAP, "", {"charges": "200,", "fired": "purge"}),
    ("/cancel", "X", {}),
    ("/set", "Y 0", {"fired": "Y"}),
    ("/secret", "word", {"secrets": "new"}),
    ("/charge", "now", {"charges": "200,"}),
    ("/scan", "a/", {"a/1": "s", "a/2": "s"}),
]


class Books:
    # pylint: disable=no-member,attribute-defined-outside-init
    SHARED = {"hosts": 3}
    FLAGS = ()

    def open_shop(self, *flags):
        self.partner = self.enterContext(Merchant())
        self.word = self.cluster.folder / "word"
        self.word.write_text("old")
        self.cluster.run("deploy", "shop", BUILD / f"languages/books-{self.LANGUAGE}.wasm", *self.FLAGS, *flags, "--data-mib=2",
                         "--restart-on-crash", f"--secret=word={self.word}", f"--env=PARTNER={self.partner.origin}",
                         "--allow-call", self.partner.origin)
        self.addCleanup(self.cluster.run, "stop", "shop", "--yes")

    def ask(self, path, body="", status=200):
        reply = self.cluster.insist("shop", "POST", path, body)
        self.assertEqual(reply.status, status, (path, reply.body))
        return reply.body.decode()

    def books(self):
        return dict(line.split("=") for line in self.ask("/books").splitlines())

    def posted(self, status):
        return [body for body, answer, _ in self.partner.posts if answer == status]

    def go_through(self, mishap):
        """It strikes with a call open after its reply, two timers set, and a webhook that is being retried."""
        self.open_shop()
        self.partner.refused = {"B"}
        expected = {}
        for path, body, gains in CASES:
            if path is MISHAP:
                wait_until("the work is under way", lambda: self.posted(200).count("charge") == 2 and self.posted(503))
                mishap()
                self.recover()
            else:
                self.ask(path, body)
            expected |= {key: expected.get(key, "") + more for key, more in gains.items()}
            wait_until(f"{path} {body} is booked", lambda: len("".join(self.books().values())) >= len("".join(expected.values())))
            self.assertEqual(self.books(), expected)
        wait_until("every webhook arrives", lambda: set(self.posted(200)) == {*"ABCY", "purge", "charge"})
        self.assertEqual(self.posted(200).count("charge"), 3)

    def recover(self):
        self.partner.refused = set()
        self.partner.answering.set()
        tercet("secret", "set", "shop", "word", "--cluster", self.cluster.file, input="new")
        self.ask("/set", "purge 0")

    def upgrade(self):
        self.cluster.run("upgrade", "shop", "--env=RELEASE=2")

    def test_a_crash(self):
        self.go_through(lambda: self.ask("/crash", "b", status=500))

    def test_a_pause(self):
        def pause():
            hosts = self.cluster.ids("h")
            self.cluster.send(signal.SIGSTOP, *hosts)
            time.sleep(1)
            self.cluster.send(signal.SIGCONT, *hosts)
        self.go_through(pause)

    def test_a_full_store(self):
        def fill():
            self.ask("/set", "purge 3600000")
            self.ask("/fill")
        self.go_through(fill)

    def test_an_upgrade_that_waits(self):
        def upgrade():
            with ThreadPoolExecutor() as pool:
                upgraded = pool.submit(self.upgrade)
                time.sleep(1)
                self.partner.answering.set()
                upgraded.result()
        self.go_through(upgrade)


class InC(Books, ClusterTest):
    LANGUAGE = "c"

    def test_local_time_is_refused_if_tz_names_another_zone_than_utc(self):
        self.open_shop("--env=TZ=America/New_York")
        self.ask("/add", "a")
        for path in ("/localtime", "/mktime"):
            self.ask(path, status=500)
        wait_until("the log says why", lambda: "TZ cannot name another zone" in self.cluster.run("logs", "shop").stdout)
        self.cluster.run("upgrade", "shop", "--env=TZ=UTC")
        for path in ("/localtime", "/mktime"):
            self.ask(path)


class InRust(Books, ClusterTest):
    LANGUAGE = "rust"

    def test_a_job_that_pays_does_not_run_in_two_programs(self):
        self.open_shop("--overlap", "--env=PAYS_OUT=1")
        self.ask("/add", "a")
        wait_until("the partner is asked", lambda: self.partner.posts)
        self.assertRefused(self.cluster.run("upgrade", "shop", "--time-limit=1s", "--env=V=2", check=False), "did not finish")
        self.assertEqual(len(self.partner.posts), 1)


class InGo(Books, ClusterTest):
    LANGUAGE = "go"
    FLAGS = ("--listen",)

    def test_local_time_follows_tz(self):
        self.open_shop("--env=TZ=America/New_York")
        self.assertEqual(self.ask("/new-year"), "2026-12-31T21:00:00-05:00")

    def test_a_package_that_starts_before_the_sdk_has_the_zones_or_fails_aloud(self):
        self.open_shop("--env=TZ=America/New_York", "--env=EARLY=1")
        self.assertEqual(self.ask("/early-new-year"), "2027-01-01T00:00:00-05:00 Europe/Berlin <nil>")
        without_overlay = BUILD / "languages/books-go-stock.wasm"
        self.assertRefused(self.cluster.run("upgrade", "shop", without_overlay, check=False), "as it started")
        wait_until("the log says why", lambda: "build with tercet/overlay" in self.cluster.run("logs", "shop").stdout)
        self.cluster.run("upgrade", "shop", without_overlay, "--unset-env=EARLY")
        self.assertEqual(self.ask("/new-year"), "2026-12-31T21:00:00-05:00")
        self.assertRefused(self.cluster.run("upgrade", "shop", BUILD / "languages/stock-go.wasm", check=False), "Unset TZ")

    def test_a_call_is_not_sent_with_another_host_than_it_names(self):
        self.open_shop()
        self.assertIn("Host", self.ask("/call-as", "sandbox.bank.example"))
        self.ask("/proxy-as", "sandbox.bank.example", status=502)
        self.assertEqual(self.partner.posts, [])
        for host in ("", self.partner.origin.removeprefix("http://")):
            self.assertEqual(self.ask("/call-as", host), "<nil>")
        self.ask("/proxy-as", "itself")
        self.assertEqual(self.ask("/forward"), "<nil>")
        self.assertEqual(len(self.partner.posts), 4)

    def test_local_time_is_utc_if_tz_names_no_zone(self):
        self.open_shop("--env=TZ=UTC0")
        self.assertEqual(self.ask("/new-year"), "2027-01-01T02:00:00Z")
        wait_until("the log says so", lambda: "local time is UTC" in self.cluster.run("logs", "shop").stdout)

    def test_a_query_may_have_an_accent(self):
        self.open_shop()
        self.ask("/charge", "now?for=reçu".encode())


class InJavaScript(Books, ClusterTest):
    LANGUAGE = "js"

    def test_a_timer_keeps_a_name_that_is_no_text(self):
        self.open_shop()
        self.ask("/set-binary")
        self.assertEqual(wait_until("it fires", self.books), {"fired": "255,0,128"})

    def test_a_scan_sees_a_key_that_is_put_just_ahead_of_it(self):
        self.open_shop()
        self.assertEqual(self.ask("/scan-past-a-new-key"), "200,201,202")
