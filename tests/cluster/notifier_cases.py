"""What each SDK's timers, webhooks and secrets must do. guests/notifier.c lists the guest's routes."""

import base64
import concurrent.futures
import hmac
import http.server
import re
import threading

from harness import PATIENCE, tercet, wait_until
from partner_servers import Served

SIGNING_KEY = b"the merchant's signing key"


class Merchant(Served):
    """Records each POST. It answers 503 to the bodies in `refused`, and /held only once `answering` is set."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"])).decode()
            status = 503 if body in self.server.refused else 200
            self.server.posts.append((body, status, self.headers))
            if self.path == "/held":
                self.server.answering.wait(PATIENCE)
            self.wfile.write(f"HTTP/1.1 {status} X\r\nContent-Length: 0\r\n\r\n".encode())

    def __init__(self):
        super().__init__(("127.0.0.1", 0), self.Handler)
        self.origin = f"http://127.0.0.1:{self.server_address[1]}"
        self.posts, self.refused, self.answering = [], set(), threading.Event()

    def await_post(self, body, status=200):
        wait_until(f"{body} gets {status}", lambda: any(post[:2] == (body, status) for post in self.posts))


class NotifierCases:
    """For a ClusterTest, which sets MODULE."""

    # pylint: disable=no-member,attribute-defined-outside-init
    FLAGS = ()

    def start_notifier(self):
        self.start(hosts=4)
        self.merchant = self.enterContext(Merchant())
        key = self.cluster.folder / "signing.txt"
        key.write_bytes(b"whsec_" + base64.b64encode(SIGNING_KEY) + b"\r\n")
        self.cluster.run("deploy", "shop", self.MODULE, *self.FLAGS, "--restart-on-crash", f"--secret=signing={key}",
                         f"--env=HOOKS={self.merchant.origin}/hook", "--env=VERSION=1", "--allow-call", self.merchant.origin)

    def ask(self, path, body="", status=200):
        reply = self.cluster.insist("shop", "POST", path, body)
        self.assertEqual(reply.status, status, reply.body)
        return reply.body.decode("latin-1")

    def secret(self, *arguments, **options):
        return tercet("secret", *arguments, "--cluster", self.cluster.folder / "cluster.json", **options)

    def assert_each_has_one_key_and_is_signed(self, *bodies):
        keys = {(body, headers["Idempotency-Key"]) for body, _, headers in self.merchant.posts}
        self.assertCountEqual([body for body, _ in keys], bodies)
        self.assertEqual(len({key for _, key in keys}), len(bodies))
        for body, _, headers in self.merchant.posts:
            signed = f"{headers['Webhook-Id']}.{headers['Webhook-Timestamp']}.{body}".encode()
            self.assertEqual(headers["Webhook-Signature"], "v1," + base64.b64encode(hmac.digest(SIGNING_KEY, signed, "sha256")).decode())

    def test_an_empty_signing_key_is_refused_and_a_webhook_with_none_still_has_its_id(self):
        self.start_notifier()
        for path in ("/empty", "/missing"):
            self.ask("/sign", self.merchant.origin + path, status=400)
        self.ask("/send", self.merchant.origin + "/hook")
        self.merchant.await_post("")
        (_, _, headers), = self.merchant.posts
        self.assertEqual((headers["Webhook-Id"], headers["Webhook-Signature"]), (headers["Idempotency-Key"], None))

    def test_timers_send_signed_webhooks_that_are_retried_given_up_and_resent(self):
        self.start_notifier()
        self.merchant.refused = {"retried fired", "brief fired"}
        self.ask("/send", "ftp://nowhere", status=400)
        for timer in ("faulty 0", "cancelled 3600000", "moved 3600000", "moved 10", "retried -5", "brief 0"):
            self.ask("/set", timer)
        self.ask("/cancel", "cancelled")
        self.merchant.await_post("moved fired")
        self.merchant.await_post("retried fired", 503)
        failed = wait_until("one is given up", lambda: self.ask("/failed"))
        self.assertRegex(failed, rf"^\S{{36}} [12] (503|0) {re.escape(self.merchant.origin)}/hook brief fired\n$")

        self.merchant.refused = set()
        self.ask("/resend", failed[:36])
        self.ask("/secret", "mended", status=404)
        self.secret("set", "shop", "mended", input="two\nlines\n")
        self.assertEqual(self.ask("/secret", "mended"), "two\nlines\n")
        for name in ("moved", "retried", "brief", "faulty"):
            self.merchant.await_post(f"{name} fired")
            self.assertEqual(self.ask("/get", name), "1")
        self.assertEqual(self.ask("/failed"), "")
        self.assert_each_has_one_key_and_is_signed("moved fired", "retried fired", "brief fired", "faulty fired")

    def test_an_upgrade_is_refused_while_the_old_program_awaits_its_partner(self):
        self.start_notifier()
        self.assertEqual(self.ask("/charge", self.merchant.origin + "/quick"), "1 1")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            slow = pool.submit(self.ask, "/charge", self.merchant.origin + "/held")
            wait_until("the slow call has left", lambda: len(self.merchant.posts) == 2)
            self.assertRefused(self.cluster.run("upgrade", "shop", "--env=VERSION=2", "--time-limit=1s", check=False), "did not finish")
            self.assertEqual(self.ask("/charge", self.merchant.origin + "/quick"), "2 1")
            self.merchant.answering.set()
            self.assertEqual(slow.result(), "3 1")
        self.cluster.run("upgrade", "shop", "--env=VERSION=2")
        self.assertEqual(self.ask("/charge", self.merchant.origin + "/quick"), "4 2")
