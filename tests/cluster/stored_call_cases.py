"""What each SDK's stored calls must do. guests/payer.c lists the guest's routes."""

import http.server
import socket
import subprocess
import threading

from harness import PATIENCE, TERCET, ClusterTest, fresh_key, request, wait_until
from partner_servers import Served


class KeylessBank(Served):
    """It charges for every POST, whatever its key. A body says how it answers, and "held" there or in its path waits for `answering`."""

    request_queue_size = 1024
    ANSWERS = {"poor": (402, "no"), "long": (200, "r" * 2000), "down": (503, "")}

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            name = self.rfile.read(int(self.headers["Content-Length"])).decode()
            self.server.charges.append(name)
            self.server.cards.add(self.headers["Card"])
            if "held" in name + self.path:
                self.server.answering.wait(PATIENCE)
            if name != "mute":
                status, body = self.server.ANSWERS.get(name, (200, "yes"))
                # The gateway must take the second header off, or a guest that passes it on would show its store.
                self.wfile.write(f"HTTP/1.1 {status} X\r\nReceipt: 7\r\nTercet-Await: secret\r\nConnection: close\r\n"
                                 f"Content-Length: {len(body)}\r\n\r\n{body}".encode())

    def __init__(self):
        super().__init__(("127.0.0.1", 0), self.Handler)
        self.origin = f"http://127.0.0.1:{self.server_address[1]}"
        self.charges, self.cards, self.answering = [], set(), threading.Event()


def approved_by(version):
    return f"{version} answered 200 0 [note] [receipt: 7\r\n] yes\n"


class PayerTest(ClusterTest):
    MODULE = None
    FLAGS = ()

    def setUp(self):
        self.bank = self.enterContext(KeylessBank())

    def settings(self, origin=None):
        origin = origin or self.bank.origin
        return [*self.FLAGS, f"--env=BANK={origin}/", "--env=VERSION=1", "--allow-call", origin]

    def open_payer(self, *flags):
        self.addCleanup(self.bank.answering.set)
        return self.cluster.report("deploy", "shop", self.MODULE, *self.settings(), *flags)["url"]

    def ask(self, path, body="", key=None):
        reply = self.cluster.insist("shop", "POST", path, body, key)
        return reply.status, reply.body.decode().lower()

    def begin_held_payment(self, name="held"):
        """Returns its key."""
        key = fresh_key()
        self.assertEqual(self.ask("/pay", name, key | {"Prefer": "respond-async"})[0], 202)
        wait_until("the bank has the call", lambda: name in self.bank.charges)
        return key

    def booking_of(self, name):
        return wait_until(f"{name} is booked", lambda: self.ask("/get", f"booked/{name}")[1])


class StoredCallCases:
    """For a PayerTest."""

    # pylint: disable=no-member
    def serve_alone(self, origin=None):
        """Returns a function that asks a guest of `tercet run`."""
        process = self.enterContext(subprocess.Popen([TERCET, "run", self.MODULE, "--port=0", *self.settings(origin)],
                                                     stdout=subprocess.PIPE, text=True))
        self.addCleanup(process.terminate)
        url = process.stdout.readline().split()[-1]

        def ask(path, body):
            reply = request("POST", url + path, body)
            self.assertIsNone(reply.headers["Tercet-Await"])
            return reply.status, reply.body.decode().lower()
        return ask

    def test_each_outcome_reaches_its_client_with_no_cluster(self):
        ask = self.serve_alone()
        self.assertEqual(ask("/pay", "sound"), (200, approved_by(1)))
        self.assertEqual(ask("/pay", "poor"), (402, "1 answered 402 0 [note] [receipt: 7\r\n] no\n"))
        self.assertEqual(ask("/pay", "long"), (200, f"1 answered 200 1 [note] [] {'r' * 1024}\n"))
        self.assertRegex(ask("/pay", "mute")[1], r"^1 unknown 0 0 \[note\] \[\] .+\n$")
        status, reason = ask("/nowhere", "never")
        self.assertEqual((status, "is not allowed" in reason), (503, True))
        self.assertEqual((self.bank.charges, self.bank.cards), (["sound", "poor", "long", "mute"], {"4242"}))

        closed = self.enterContext(socket.socket())
        closed.bind(("127.0.0.1", 0))
        ask = self.serve_alone(f"http://127.0.0.1:{closed.getsockname()[1]}")
        self.assertRegex(ask("/pay", "sound")[1], r"^1 not-sent 0 0 \[note\] \[\] .*refused\n$")

    def test_a_webhook_that_is_being_retried_can_be_found_and_withdrawn(self):
        ask = self.serve_alone()
        ask("/hook", "down")
        wait_until("it has failed", lambda: self.bank.charges)
        self.assertEqual(len(ask("/withdraw", "down")[1]), 36)
        self.assertEqual(ask("/withdraw", "down"), (200, ""))

    def test_an_upgrade_does_not_wait_for_the_bank_and_the_new_program_books(self):
        self.start(hosts=3)
        self.open_payer()
        key = self.begin_held_payment()
        self.cluster.run("upgrade", "shop", "--env=VERSION=2", "--restart-on-crash")
        self.assertEqual(self.ask("/pay", "sound"), (200, approved_by(2)))
        self.bank.answering.set()
        self.assertEqual(self.booking_of("held"), approved_by(2))
        # On a slow machine its time has run out by now.
        self.assertIn(self.ask("/pay", "held", key), [(200, approved_by(2)), (202, ""), (202, "pending")])
        self.assertEqual(self.bank.charges, ["held", "sound"])
