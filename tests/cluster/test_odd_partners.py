"""Partners that serve curl, and so must serve a guest."""

import contextlib
import socketserver
import ssl
import time

from harness import ClusterTest, wait_until
from partner_servers import MutualBank, Served, certify


class Merchant(Served):
    """Answers each request with these bytes, and closes."""

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            self.server.heard.append(b"".join(iter(self.rfile.readline, b"\r\n")))
            self.wfile.write(self.server.answer)

    def __init__(self, answer):
        super().__init__(("127.0.0.1", 0), self.Handler)
        self.answer, self.heard = answer, []
        self.origin = f"http://127.0.0.1:{self.server_address[1]}"


class LateBank(Served):
    """Asks for a certificate only once it has seen the request."""

    class Handler(MutualBank.Handler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.connection.verify_client_post_handshake()
            self.connection.do_handshake()
            self.connection.settimeout(0.05)
            wait_until("it has come", self.has_certificate, 10)
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
            self.connection.settimeout(None)

        def has_certificate(self):
            with contextlib.suppress(TimeoutError):
                self.connection.recv(1)
            with contextlib.suppress(ValueError):  # It is half-way through the exchange.
                return self.connection.getpeercert()
            return None

    def __init__(self, folder):
        super().__init__(("127.0.0.1", 0), self.Handler)
        tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=folder / "ca.crt")
        tls.verify_mode, tls.post_handshake_auth = ssl.CERT_REQUIRED, True
        tls.load_cert_chain(folder / "bank.crt", folder / "bank.key")
        self.socket = tls.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.origin = f"https://127.0.0.1:{self.server_address[1]}"


class OddPartners(ClusterTest):
    SHARED = {"hosts": 3}

    def test_a_webhook_is_delivered_by_a_200_whose_body_cannot_be_read(self):
        cut, mislabelled, failing = (self.enterContext(Merchant(b"HTTP/1.1 " + answer)) for answer in (
            b"200 OK\r\nContent-Length: 100\r\n\r\nthanks",
            b"200 OK\r\nContent-Encoding: gzip\r\nContent-Length: 6\r\n\r\nthanks",
            b"500 No\r\nContent-Length: 100\r\n\r\nsorry"))
        self.deploy("shop", "notifier", "--env=VERSION=1", "--allow-call=http://127.0.0.1:*")
        for merchant in (cut, mislabelled, failing):
            self.cluster.insist("shop", "POST", "/send", merchant.origin + "/")
        wait_until("a failure is tried thrice", lambda: len(failing.heard) >= 3)
        self.assertEqual((len(cut.heard), len(mislabelled.heard)), (1, 1))

    def test_a_call_has_its_own_spelling_of_its_host_and_the_usual_headers(self):
        bank = self.enterContext(Merchant(b"HTTP/1.0 200 OK\r\n\r\n"))
        host = f"LocalHost:{bank.server_address[1]}"
        self.deploy("shop", "trader", f"--allow-call=http://{host.lower()}")
        self.assertEqual(self.cluster.insist("shop", "POST", "/call", f"http://{host}/").status, 200)
        for line in (f"Host: {host}", "User-Agent: tercet", "Accept: */*"):
            with self.subTest(line):
                self.assertIn(line.encode(), bank.heard[0].splitlines())

    def test_a_bank_that_asks_late_is_shown_the_certificate(self):
        folder = self.cluster.folder
        for name, issuer in (("ca", None), ("bank", "ca"), ("shop", "ca")):
            certify(folder, name, issuer)
        bank = self.enterContext(LateBank(folder))
        self.deploy("shop", "trader", "--allow-call", bank.origin, "--call-authority", folder / "ca.crt",
                    "--client-cert", folder / "shop.crt", "--client-key", folder / "shop.key")
        for _ in range(2):
            self.assertEqual(self.cluster.insist("shop", "POST", "/call", bank.origin + "/").status, 200)
            time.sleep(0.1)  # So that the connection is used again.
