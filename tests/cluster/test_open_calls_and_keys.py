"""Open bugs of calls, webhooks, keys and secrets. See open_bugs.py."""

import concurrent.futures
import signal
import time
import uuid

from harness import fresh_key, request, wait_until
from open_bugs import demand, open_bug
from shops import ShopTest


class OpenCalls(ShopTest):
    def begin_charge(self, key):
        url = self.open_shop("shop", "--gateway=g1", bank_honours_keys=False)
        self.bank.held.add(1)
        self.charge(1, key | {"Prefer": "respond-async"})
        wait_until("the bank has the call", lambda: self.bank.arrivals)
        return url

    @open_bug
    def test_the_last_gateway_serves_while_it_stays_for_a_call(self):
        cluster = self.start(hosts=3)
        url = self.begin_charge(fresh_key())
        self.assertEqual(cluster.insist("shop", "GET", "/approved").status, 200)
        cluster.send(signal.SIGTERM, "g1")
        deadline = time.monotonic() + 30
        while (status := request("GET", url + "/approved").status) == 200 and time.monotonic() < deadline:
            time.sleep(0.1)
        self.bank.answering.set()
        cluster.await_exit("g1")
        demand(status == 200, f"a request got {status}")


class OpenKeys(ShopTest):
    @open_bug
    def test_a_repeat_with_no_signature_does_not_get_a_signed_requests_reply(self):
        cluster, key = self.start(hosts=3), {"Idempotency-Key": str(uuid.uuid4())}
        cluster.deploy("shop", "clerk")
        self.assertEqual(cluster.insist("shop", "POST", "/pay", None, key | {"X-Signature": "the merchant's"}).status, 200)
        repeat = cluster.insist("shop", "POST", "/pay", None, key)
        demand("Idempotent-Replayed" not in repeat.headers, "a stranger who knew the key got the reply")

    @open_bug
    def test_a_client_behind_a_balancer_cannot_fill_anothers_room_for_keys(self):
        cluster = self.start(hosts=3)
        url = cluster.deploy("shop", "clerk", "--key-limit=28", "--key-history=100")

        def has_room(client):
            headers = fresh_key() | {"X-Forwarded-For": client}

            def answer():
                reply = request("POST", url + "/pay", None, headers)
                return reply.status if reply.status == 200 or b"UUIDv7" in reply.body else None

            return wait_until("the guest has answered", answer) == 200

        with concurrent.futures.ThreadPoolExecutor(32) as pool:
            self.assertEqual(sum(pool.map(has_room, ["127.0.0.2"] * 128)), 128)
        demand(has_room("127.0.0.3"), "another client's first key got 503")
