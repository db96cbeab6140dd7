"""A project from `tercet new`, deployed by its own Makefile, keeps every acknowledged write.

The project gets the files of additions/, whose paths crash it or run a script on its store. The
template's own code answers all other requests. Each booking also adds a "1" to the key
bookings/ORDER. tests/languages runs this in the other languages.
"""

import concurrent.futures
import functools
import math
import os
import pathlib
import shutil
import subprocess
import tempfile
import threading
import time
import tomllib
import unittest

from harness import BUILD, ClusterTest, Outside, fresh_key, tercet, wait_until
from payments import BANK_SECONDS, Payers, SlowBank, verdict_on

ADDITIONS = pathlib.Path(__file__).parent / "additions"
CLIENTS = 8


class Clients:
    """They take tickets inside a `with`. Each repeats a request with its key until it is answered."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.answers = []  # Each is (when it was first sent, when it was answered, key, reply).
        self.ending = threading.Event()
        self.pool = concurrent.futures.ThreadPoolExecutor(CLIENTS)
        self.running = []

    def __enter__(self):
        self.running = [self.pool.submit(self.take_tickets) for _ in range(CLIENTS)]
        return self

    def __exit__(self, *_):
        self.ending.set()
        self.pool.shutdown()
        for client in self.running:
            client.result()

    def take_tickets(self):
        while not self.ending.is_set():
            sent, key = time.monotonic(), fresh_key()
            reply = self.cluster.insist("tickets", "POST", "/", headers=key)
            self.answers.append((sent, time.monotonic(), key, reply))

    def with_status(self, status):
        return [answer for answer in self.answers if answer[-1].status == status]

    def await_tickets(self):
        goal = len(self.with_status(200)) + 100
        wait_until("more tickets are issued", lambda: len(self.with_status(200)) >= goal)


class StatusEcho(Outside.Handler):
    def do_POST(self):
        status = self.rfile.read(int(self.headers["Content-Length"]))
        self.wfile.write(b"HTTP/1.1 %s X\r\nContent-Length: 0\r\n\r\n" % status)


def number_in(reply):
    return int(reply.body.removeprefix(b"Ticket "))


class C(ClusterTest):
    SHARED = {"hosts": 5, "gateways": 1}
    LANGUAGE = "c"
    # What joins the additions to the template: a file, some of its text, and what replaces that.
    EDITS = [("main.c", "tercet_next(&event, TERCET_FOREVER)", "next_ordinary(&event)"),
             ("main.c", "#include <stdio.h>", '#include "additions.h"'),
             ("payments.c", "    char outcome[32];", """    tercet_text count = TERCET_TEXT("");
    char more[64];
    tercet_get(key_of("bookings", timer.name), &count);
    snprintf(more, sizeof more, "%s1", count.data);
    tercet_put(key_of("bookings", timer.name), tercet_string(more));
    char outcome[32];""")]
    # A change that puts "Voucher" into the module, by a way that a Makefile might not follow.
    FAR_EDITS = [("sdk/tercet.h", "#define TERCET_H", '#define TERCET_H\n__attribute__((weak, export_name("Voucher"))) void voucher(void) {}')]

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.project = pathlib.Path(cls.enterClassContext(tempfile.TemporaryDirectory())) / "tickets"
        tercet("new", cls.project, "--language", cls.LANGUAGE)
        shutil.copytree(ADDITIONS / cls.LANGUAGE, cls.project, dirs_exist_ok=True)
        for name, old, new in cls.EDITS:
            text = (cls.project / name).read_text()
            assert text.count(old) == 1, (name, old)
            (cls.project / name).write_text(text.replace(old, new))

    def make(self, target, flags=""):
        environment = {**os.environ, "TERCET_CLUSTER": self.cluster.file,
                       "PATH": f"{BUILD}:{os.environ['PATH']}"}
        done = subprocess.run(["make", target, f"FLAGS={flags}"], cwd=self.project, env=environment,
                              capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)

    def deploy_project(self, flags=""):
        self.make("deploy", flags)
        self.addCleanup(self.cluster.run, "stop", "tickets", "--yes")

    def post(self, path, body=None, key=None):
        """After many stalls each reply is held for just over 2 s, so a try must last longer than that."""
        return self.cluster.insist("tickets", "POST", path, body, key, timeout=5)

    def script(self, *lines):
        """Runs one transaction. A line is a verb and up to two words."""
        reply = self.post("/script", "\n".join(line + " " * (2 - line.count(" ")) for line in lines).encode())
        return reply.status, reply.body.decode().splitlines()

    def test_every_acknowledged_write_outlives_crashes_a_killed_host_and_an_upgrade(self):
        self.deploy_project()

        def crash_in_each_way():
            self.assertEqual(self.post("/crash/timer").status, 200)
            wait_until("it has started again, with empty memory", lambda: self.post("/armed").body == b"false")
            clients.await_tickets()
            # It waits until another request has had its ticket.
            self.assertProblem(self.post("/crash/between"), 502)
            clients.await_tickets()
            # It commits a count of 0 first. The world has not heard of that, so it is undone.
            self.assertProblem(self.post("/crash/now"), 500)
            clients.await_tickets()

        with Clients(self.cluster) as clients:
            clients.await_tickets()
            crash_in_each_way()
            first, second, _ = self.cluster.seats("tickets")
            self.cluster.kill(first)
            clients.await_tickets()
            self.make("upgrade", "--env=RELEASE=2")
            clients.await_tickets()
            # From here on the vote needs the replica that was built from a snapshot.
            self.cluster.await_whole()
            self.cluster.kill(second)
            crash_in_each_way()
            self.make("upgrade", "--force --env=RELEASE=3")
            clients.await_tickets()
        self.cluster.up()
        self.check(clients, losses_of_memory=5)

    def check(self, clients, losses_of_memory):
        issued, unknown, undone = (clients.with_status(status) for status in (200, 502, 500))
        self.assertEqual(len(issued + unknown + undone), len(clients.answers))
        self.assertLessEqual(len(unknown + undone), CLIENTS * losses_of_memory)
        # A lost write would give a number out twice, or after a higher one had been acknowledged.
        numbers = [number_in(reply) for *_, reply in issued]
        self.assertEqual(len(set(numbers)), len(numbers))
        latest_sent = 0
        for sent, answered, _, _ in sorted(issued, key=lambda answer: number_in(answer[-1])):
            self.assertGreater(answered, latest_sent)
            latest_sent = max(latest_sent, sent)
        # Only a request that got 502 may have taken a number that nobody has seen.
        count = number_in(self.post("/")) - 1
        self.assertTrue(max(numbers) <= count <= len(issued + unknown), (max(numbers), count))
        for _, _, key, reply in issued[::50]:
            self.assertEqual(self.post("/", key=key).body, reply.body)

    def test_each_payment_is_charged_at_most_once_and_booked_once_through_every_fault(self):
        bank = self.enterContext(SlowBank())
        self.deploy_project(f"--data-mib=8 --allow-call {bank.origin} --env=BANK_URL={bank.origin}/")
        with Payers(self.cluster.guest("tickets")["url"]) as payers:
            payers.await_a_new_reply()
            upgrade_began = time.monotonic()
            self.cluster.run("upgrade", "tickets", "--env=RELEASE=2")
            upgrade_ended = time.monotonic()
            payers.await_a_new_reply()
            waits = [each.answered - each.sent for each in payers.payments
                     if each.reply and upgrade_began < each.answered and each.sent < upgrade_ended]
            print(f"\nAround the upgrade, {len(waits)} replies took at most {max(waits) - BANK_SECONDS:.3f} s more than the bank.")

            for _ in range(3):
                self.assertEqual(self.post("/crash/timer").status, 200)
                wait_until("it has started again", lambda: self.post("/armed").body == b"false")
                self.assertIn(self.post("/crash/now").status, (500, 502))
                payers.await_more(5)
            self.cluster.kill(self.cluster.seats("tickets")[0])
            self.fill_store()
            wait_until("payments are turned away", lambda: payers.is_turned_away)
            time.sleep(BANK_SECONDS)  # So that every open call's result meets the full store.
            self.cluster.run("upgrade", "tickets", "--data-mib=64")
            payers.await_a_new_reply()

            killed_at = time.monotonic()
            self.cluster.kill("g1")
            self.cluster.up()
            back_at = time.monotonic()
            payers.await_more()
        self.check_payments(payers, bank, killed_at, back_at)

    def test_a_payment_that_its_bank_calls_pending_is_not_approved(self):
        bank = self.enterContext(Outside(is_held=None))
        bank.RequestHandlerClass = StatusEcho
        self.deploy_project(f"--allow-call {bank.origin} --env=BANK_URL={bank.origin}/")

        def state_after(status):
            state = self.post(f"/payments/{status}", str(status).encode()).json["state"]
            return state != "pending" and state

        states = [wait_until("it is booked", functools.partial(state_after, status)) for status in (201, 202, 204, 402)]
        self.assertEqual(states, ["approved", "unknown", "approved", "declined"])

    def fill_store(self):
        """Until hardly a page is free."""
        number, size = 0, 512_000
        while size >= 4000:
            status, _ = self.script(f"put ballast/{(number := number + 1)} {'b' * size}")
            size //= 1 if status == 200 else 2

    def check_payments(self, payers, bank, killed_at, back_at):
        unknown = []
        with concurrent.futures.ThreadPoolExecutor(64) as pool:  # After many stalls, each reply is held for 2 s.
            outcomes = list(pool.map(payers.ask, [payment.order for payment in payers.payments]))
        # Results are saved in their order, but they wait at the gateway for as long as the hosts are behind.
        last_saved_arrival = max(
            arrival for payment, outcome in zip(payers.payments, outcomes) if outcome == verdict_on(payment.order)
            for arrival in bank.arrivals.get(payment.order, []) if arrival < killed_at)
        for payment, outcome in zip(payers.payments, outcomes):
            self.assertIn(payment.reply, (outcome, (202, "pending")))
            arrivals = bank.arrivals.get(payment.order, [])
            if outcome == (502, "unknown"):
                # Only a call that the gateway had, or may have had, as it died.
                unknown.append(len(arrivals))
                self.assertLessEqual(len(arrivals), 1)
                self.assertLess(payment.sent, back_at)
                self.assertGreater(bank.answered.get(payment.order, math.inf), last_saved_arrival)
                if payment.reply == outcome:  # Or else it had its 202 while it waited for room.
                    self.assertGreater(payment.answered, killed_at)
            else:
                self.assertEqual((outcome, len(arrivals)), (verdict_on(payment.order), 1))
        counts = self.script(*[f"get bookings/{payment.order}" for payment in payers.payments])
        self.assertEqual(counts, (200, ["1"] * len(payers.payments)))
        self.assertTrue(unknown)
        print(f"All {len(payers.payments)} payments were booked once, {len(unknown)} as unknown. The bank had {sum(unknown)} of those.")

    def test_make_never_hands_on_what_an_earlier_build_left(self):
        def make(target):
            return subprocess.run(["make", target], cwd=self.project, capture_output=True, text=True)

        def edit(name, old, new):
            file = self.project / name
            text = file.read_text()
            self.assertIn(old, text)
            self.addCleanup(file.write_text, text)
            file.write_text(text.replace(old, new, 1))

        self.make("tickets.wasm")
        for change in self.FAR_EDITS:
            edit(*change)
        self.make("tickets.wasm")
        self.assertIn(b"Voucher", (self.project / "tickets.wasm").read_bytes())
        edit("Makefile", "NAME := tickets", "NAME := vouchers")
        self.assertIn("tercet.toml names tickets.wasm", make("upgrade").stderr)

    def test_its_upgrades_do_not_overlap_since_a_lock_would_not_hold(self):
        self.assertFalse(tomllib.loads((self.project / "tercet.toml").read_text()).get("overlap"))

    def test_a_transaction_sees_its_own_writes_and_commits_all_or_none(self):
        self.deploy_project()
        self.assertEqual(self.script("put a/1 one", "put a/2 two", "put a/3 é", "put a0", "put a x"), (200, []))
        self.assertEqual(self.script("put a/1 lost", "delete a/2", "fail"), (409, ["failed"]))
        self.assertEqual(self.script("get a/1", "get a/3", "get a0", "get b"), (200, ["one", "é", "", "none"]))
        self.assertEqual(self.script("delete a/1", "put a/25 new", "put a/2 2", "get a/1", "get a/2", "keys a/"),
                         (200, ["none", "2", "a/2", "a/25", "a/3"]))
        self.assertEqual(self.script("keys a/ a/21", "keys a/ b", "keys"),
                         (200, ["a/25", "a/3", "a", "a/2", "a/25", "a/3", "a0"]))

    def test_a_transaction_beyond_a_limit_changes_nothing_and_says_why(self):
        self.deploy_project("--data-mib=1")
        longest, large = "k" * 512, "v" * 600_000
        self.assertEqual(self.script(f"put {longest} {large}", *["put count 1"] * 999), (200, []))
        for lines, said in (([f"put {longest}k"], "512 bytes"), (["put count 1"] * 1000, "1,000 writes"),
                            ([f"put other {large}"], "--data-mib")):
            status, [message] = self.script("put count 2", *lines)
            self.assertEqual(status, 409)
            self.assertIn(said, message)
        self.assertEqual(self.script("get count", f"get {longest}", f"get {longest}k", "keys k"),
                         (200, ["1", large, "none", longest]))
        self.assertEqual(self.script(f"put other {large}", f"delete {longest}"), (200, []))

    def test_a_large_local_buffer_overwrites_nothing(self):
        if self.LANGUAGE != "c":
            self.skipTest("the other languages see to their own stacks")
        self.deploy_project()
        self.assertEqual([self.post("/stack", bytes(size)).status for size in (100_000, 1 << 20)], [200, 200])

    def test_no_call_leaves_from_inside_a_transaction(self):
        called = []
        outside = self.enterContext(Outside(is_held=lambda *call: called.append(call)))
        self.deploy_project(f"--allow-call {outside.origin}")
        self.assertIn(self.script("put a 1", f"call {outside.origin}/")[0], (409, 500))
        self.assertEqual((self.script("get a"), called), ((200, ["none"]), []))


if __name__ == "__main__":
    unittest.main()
