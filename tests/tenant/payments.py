"""Clients that pay at a template's POST /payments/ORDER, and a bank that ignores keys and takes 4 s."""

import concurrent.futures
import dataclasses
import http.client
import http.server
import json
import os
import threading
import time

from harness import PATIENCE, request, uuid7, wait_until
from partner_servers import Served

BANK_SECONDS = 4
RATE = float(os.environ.get("TERCET_TEST_RATE", 15))  # Payments a second.


class SlowBank(Served):
    """It declines each seventh order, and charges any other each time that it is asked."""

    request_queue_size = 4096

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            order = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["order"]
            self.server.arrivals.setdefault(order, []).append(time.monotonic())
            time.sleep(BANK_SECONDS)
            self.wfile.write(f"HTTP/1.1 {200 if order % 7 else 402} X\r\nConnection: close\r\nContent-Length: 0\r\n\r\n".encode())
            self.server.answered[order] = time.monotonic()  # Among hundreds of busy threads, it can be seconds late.

    def __init__(self):
        super().__init__(("127.0.0.1", 0), self.Handler)
        self.origin = f"http://127.0.0.1:{self.server_address[1]}"
        self.arrivals = {}
        self.answered = {}


def verdict_on(order):
    return (200, "approved") if order % 7 else (402, "declined")


@dataclasses.dataclass
class Payment:
    order: int
    sent: float
    answered: float = None
    reply: tuple = None


class Payers:
    """They pay at a fixed rate inside a `with`, however slow the replies are."""

    def __init__(self, url):
        self.url = url
        self.payments = []
        self.is_turned_away = False
        self.ending = threading.Event()
        self.pool = concurrent.futures.ThreadPoolExecutor(4000)
        self.running = []

    def __enter__(self):
        self.offering = self.pool.submit(self.offer)  # pylint: disable=attribute-defined-outside-init
        return self

    def __exit__(self, *_):
        self.ending.set()
        self.offering.result()
        for each in self.running:
            each.result()
        self.pool.shutdown()

    def offer(self):
        began = time.monotonic()
        while not self.ending.wait(max(0, began + len(self.payments) / RATE - time.monotonic())):
            self.payments.append(Payment(len(self.payments), time.monotonic()))
            self.running.append(self.pool.submit(self.pay, self.payments[-1]))

    def pay(self, payment):
        reply = self.ask(payment.order)
        payment.answered = time.monotonic()  # First, since another thread reads it once it sees the reply.
        payment.reply = reply

    def ask(self, order):
        """Repeats the request until it has a state: under a new key only if a crash has cut it short."""
        key = uuid7()
        for _ in range(PATIENCE):
            try:
                reply = request("POST", f"{self.url}/payments/{order}", {"order": order}, key)
                if reply.body.startswith(b'{"state"'):
                    return reply.status, reply.json["state"]
                self.is_turned_away |= b"the store is full" in reply.body
                if reply.status in (500, 502):
                    key = uuid7()
            except (OSError, http.client.HTTPException):
                pass
            time.sleep(1)
        raise AssertionError(f"order {order} got no answer")

    def await_a_new_reply(self):
        """To a payment that has yet to be sent."""
        first = len(self.payments)
        wait_until("a new payment is answered", lambda: any(each.reply for each in self.payments[first:]))

    def await_more(self, count=10):
        goal = len(self.payments) + count
        wait_until("more payments are sent", lambda: len(self.payments) >= goal)
