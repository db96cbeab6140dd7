"""A guest's calls to the outside, across a restart and when the guest retries."""

import collections
import http.server
import threading

from harness import ClusterTest, PATIENCE, wait_until


class Outside(http.server.ThreadingHTTPServer):
    """Counts each key. It answers /slow only once `answering` is set, and /second a repeat only."""

    request_queue_size = 256

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            [key] = self.headers.get_all("Idempotency-Key")
            keys = self.server.keys[self.path]
            keys[key] += 1
            if self.path == "/slow" or (self.path == "/second" and keys[key] == 1):
                self.server.answering.wait(PATIENCE)
            self.send_response(200)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    def __init__(self):
        super().__init__(("127.0.0.1", 0), self.Handler)
        self.origin = f"http://127.0.0.1:{self.server_port}"
        self.keys = {path: collections.Counter() for path in ("/fast", "/slow", "/second")}
        self.answering = threading.Event()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        """A dead gateway takes no answer."""


class Calls(ClusterTest):
    def setUp(self):
        self.outside = Outside()
        self.addCleanup(self.outside.server_close)
        self.addCleanup(self.outside.shutdown)
        self.start(hosts=3)
        self.addCleanup(self.outside.answering.set)

    def await_answers(self, count):
        def outcomes():
            return self.cluster.insist("shop", "GET", "/").json
        wait_until(f"{count} calls have ended", lambda: sum(outcomes().values()) >= count)
        self.assertEqual(outcomes(), {"answered": count, "failed": 0})

    def test_after_a_power_cut_only_the_open_call_is_sent_again(self):
        origin, fast = self.outside.origin, 4500
        self.cluster.deploy("shop", "dialler", f"--env=ORIGIN={origin}", f"--env=CALLS={fast}",
                            "--allow-call", origin)
        self.cluster.insist("shop", "POST", "/dial")
        self.await_answers(fast)
        self.cluster.kill("g1", "h1", "h2", "h3")
        self.outside.answering.set()
        self.cluster.up()
        self.await_answers(fast + 1)
        self.assertEqual(list(self.outside.keys["/slow"].values()), [2])
        self.assertEqual(collections.Counter(self.outside.keys["/fast"].values()), {1: fast})

    def test_a_guest_that_retries_after_a_timeout_shows_the_bank_one_key(self):
        origin = self.outside.origin
        self.cluster.deploy("shop", "checkout", f"--env=ISSUER_URL={origin}/second",
                            "--env=TIMEOUT_MS=1000", "--env=ATTEMPTS=10", "--allow-call", origin)
        reply = self.cluster.insist("shop", "POST", "/charge", {"card": 1, "amount": 5})
        self.assertEqual(reply.status, 200)
        self.assertEqual(len(self.outside.keys["/second"]), 1)
