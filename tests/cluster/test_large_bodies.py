"""Bodies of up to 16 MiB, in each direction."""

import concurrent.futures
import http.server
import random
import socket
import subprocess
import urllib.parse

from harness import ClusterTest, Outside, fresh_key, request, wait_until

MIB = 1 << 20
MOST = 16 * MIB


class Partner(Outside):
    """It answers with what it was sent, and at /more with one more byte."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"])) + b"!" * (self.path == "/more")
            self.send_response(200)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass


class BodyTest(ClusterTest):
    def ask(self, path, body=None, headers=None, name="mirror"):
        return self.cluster.insist(name, "POST", path, body, fresh_key() | (headers or {}))

    def assertEchoed(self, reply, body):
        self.assertEqual(reply.status, 200, reply.body[:300])
        self.assertTrue(reply.body == body, f"{len(reply.body)} other bytes came back")


class LargeBodies(BodyTest):
    SHARED = {"hosts": 3, "gateways": 2}

    def setUp(self):
        self.url = self.deploy("mirror", "mirror", "--gateway=g1", "--allow-call",
                               (partner := self.enterContext(Partner(None)).origin))
        self.partner = partner

    def post(self, url, body, key):
        def admitted():
            reply = request("POST", url, body, key)
            return reply.status not in (404, 429, 503, 504) and reply
        return wait_until("it is admitted", admitted)

    def test_the_largest_is_carried_out_once_at_either_gateway(self):
        body, key = random.randbytes(MOST), fresh_key()
        first = self.post(self.cluster.nodes["g2"]["url"] + "/g/mirror/echo", body, key)
        again = self.post(self.url + "/echo", body, key)
        for reply in (first, again):
            self.assertEchoed(reply, body)
            self.assertEqual(reply.headers["X-Count"], "1")
        self.assertEqual(again.headers["Idempotent-Replayed"], "true")
        self.assertProblem(self.post(self.url + "/echo", body[:-1], key), 422)

    def test_http2_and_chunks(self):
        body = random.randbytes(3 * MIB)
        for manner in (["--http2-prior-knowledge"], ["-H", "Transfer-Encoding: chunked"]):
            command = ["curl", "-s", "--data-binary", "@-", "-w", "%{http_code}", self.url + "/echo", *manner]

            def admitted(command=command):
                out = subprocess.run(command, input=body, capture_output=True, check=True).stdout
                return not out.endswith(b"503") and out
            self.assertTrue(wait_until("it is admitted", admitted) == body + b"200", manner)

    def connect(self):
        parts = urllib.parse.urlsplit(self.url)
        return self.enterContext(socket.create_connection((parts.hostname, parts.port), timeout=60))

    def test_one_more_byte_is_refused_before_any_is_sent(self):
        client = self.connect()
        client.sendall(b"POST /g/mirror/echo HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % (MOST + 1))
        self.assertIn(b" 413 ", client.recv(100))
        self.assertEqual(self.ask(f"/make/{MOST + 1}").body, b"too large")

    def test_a_call_and_its_result(self):
        body = random.randbytes(MOST)
        self.assertEchoed(self.ask("/forward", body, {"X-To": self.partner}), body)
        self.assertIn(b"too long", self.ask("/forward", body, {"X-To": self.partner + "/more"}).body[:300])


class LargeBodiesAmongFaults(BodyTest):
    def test_a_killed_host_and_gateway_and_a_restore_lose_none(self):
        self.start(hosts=4, gateways=2).deploy("mirror", "mirror", "--gateway=g1")
        sent = [(random.randbytes(4 * MIB), fresh_key()) for _ in range(8)]
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            replies = [pool.submit(self.ask, "/echo", *each) for each in sent]
            replies[0].result()
            self.cluster.kill(self.cluster.seats("mirror")[0])
            replies[3].result()
            self.cluster.kill("g1")
        for reply, (body, _) in zip(replies, sent):
            self.assertEchoed(reply.result(), body)
        self.assertEqual(sorted(int(reply.result().headers["X-Count"]) for reply in replies), list(range(1, 9)))

        self.cluster.up()
        backup = self.cluster.folder / "mirror.backup"
        self.cluster.run("backup", "mirror", backup)
        self.cluster.run("stop", "mirror", "--yes")
        self.cluster.run("restore", "copy", backup)
        again = self.ask("/echo", *sent[0], name="copy")
        self.assertEchoed(again, sent[0][0])
        self.assertEqual(again.headers["Idempotent-Replayed"], "true")

    def test_the_largest_requests_calls_and_results_are_replayed_from_the_archive(self):
        partner = self.enterContext(Partner(None)).origin
        self.start(hosts=3, archivers=1).deploy("mirror", "mirror", "--allow-call", partner)
        for path, headers in (("/echo", fresh_key()), ("/forward", fresh_key() | {"X-To": partner})):
            body = random.randbytes(MOST)
            self.assertEchoed(self.ask(path, body, headers), body)
            self.cluster.run("stop", "mirror", "--yes")
            self.cluster.run("restore", "mirror", "--from-archive")
            again = self.ask(path, body, headers)
            self.assertEchoed(again, body)
            self.assertEqual(again.headers["Idempotent-Replayed"], "true")
