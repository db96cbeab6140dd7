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
    def test_an_approval_outlives_the_gateway_that_asked_for_it(self):
        cluster, key = self.start(hosts=3, gateways=2), fresh_key()
        self.begin_charge(key)
        cluster.kill("g1")
        self.bank.answering.set()
        wait_until("the charge has ended", lambda: self.charge(1, key).status != 409)
        reply = self.charge(1, key)
        self.assertEqual(self.bank.arrivals, [1])
        demand(reply.status == 200, f"an approved charge ended as {reply.body}")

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

    @open_bug
    def test_a_guest_that_failed_at_a_webhook_gets_it_again(self):
        cluster = self.start(hosts=6)
        url = cluster.deploy("ledger", "mirror")
        (key := cluster.folder / "signing.txt").write_text("secret")
        cluster.deploy("shop", "notifier", f"--secret=signing={key}", f"--env=HOOKS={url}/forward", "--env=VERSION=1",
                       "--allow-call", url.partition("/g/")[0])
        cluster.insist("shop", "POST", "/set", "paid 0", fresh_key())
        wait_until("two attempts have failed",
                   lambda: cluster.metrics("g1").get('tercet_guest_replies_total{guest="ledger"}', 0) >= 2)
        seen = int(cluster.insist("ledger", "POST", "/echo", None, fresh_key()).headers["X-Count"]) - 1
        self.assertGreater(seen, 0)
        demand(seen > 1, "the guest saw only the first attempt")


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


class OpenSecrets(ShopTest):
    @open_bug
    def test_a_backup_with_no_password_hides_a_secret_that_the_program_has_read(self):
        cluster, value = self.start(hosts=3), b"sk_live_0f1e2d3c4b5a69788796"
        (secret := cluster.folder / "api.txt").write_bytes(value)
        cluster.deploy("shop", "notifier", f"--secret=api={secret}", "--env=VERSION=1")
        self.assertEqual(cluster.insist("shop", "POST", "/secret", "api").body, value)
        cluster.run("backup", "shop", backup := cluster.folder / "shop.backup")
        demand(value not in backup.read_bytes(), "the backup has the secret in the clear")
