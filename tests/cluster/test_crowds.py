"""Many operators' commands reach the leader at once."""

import base64
import collections
import http.client
import http.server
import json
import pathlib
import tempfile
import threading
import unittest
import urllib.parse

from harness import PATIENCE, ClusterTest, tercet, wasm


class Crowd(ClusterTest):
    def test_deployments_that_come_all_at_once_wait_their_turn_and_are_not_sent_away(self):
        cluster = self.start(hosts=3)
        leader = urllib.parse.urlsplit(cluster.nodes["c1"]["admin_url"]).netloc
        module = base64.b64encode(wasm("payments").read_bytes()).decode()
        connections = [http.client.HTTPConnection(leader, timeout=PATIENCE) for _ in range(300)]
        bodies = [json.dumps({"name": f"shop-{number}", "wasm": module}).encode()
                  for number in range(len(connections))]
        for connection, body in zip(connections, bodies):
            self.addCleanup(connection.close)
            connection.request("POST", "/v1/guests", body[:-1], {
                "Authorization": f"Bearer {cluster.token}", "Content-Length": len(body)})
        for connection, body in zip(connections, bodies):
            connection.send(body[-1:])
        statuses = collections.Counter(each.getresponse().status for each in connections)
        # Three hosts have room for one guest.
        self.assertEqual(statuses, {200: 1, 507: len(connections) - 1})


class BusyLeader(http.server.ThreadingHTTPServer):
    """Never answers its first connection, and sends the first command away."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def handle(self):
            self.server.connections += 1
            if self.server.connections == 1:
                self.rfile.read()
            else:
                super().handle()

        def answer(self, status, **headers):
            self.send_response(status)
            for name, value in (headers | {"Content_Length": 0}).items():
                self.send_header(name.replace("_", "-"), value)
            self.end_headers()

        def do_GET(self):
            self.answer(204)

        def do_DELETE(self):
            self.server.commands += 1
            if self.server.commands == 1:
                self.answer(503, Retry_After=1)
            else:
                self.answer(204)

        def log_message(self, *_):
            pass

    def __init__(self):
        super().__init__(("127.0.0.1", 0), self.Handler)
        self.connections = self.commands = 0
        threading.Thread(target=self.serve_forever, daemon=True).start()


class Commands(unittest.TestCase):
    def test_a_command_knocks_again_at_a_silent_leader_and_then_keeps_to_one_connection(self):
        leader = self.enterContext(BusyLeader())
        self.addCleanup(leader.shutdown)
        file = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory())) / "cluster.json"
        file.write_text(json.dumps({"controllers": [f"http://127.0.0.1:{leader.server_port}"]}))
        tercet("stop", "shop", "--yes", "--cluster", file)
        self.assertEqual((leader.connections, leader.commands), (2, 2))
