"""Many operators' commands reach the leader at once."""

import base64
import collections
import http.client
import http.server
import json
import pathlib
import tempfile
import threading
import time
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


class DeposedLeader(BusyLeader):
    """Keeps the first command for longer than an election may take, and then redirects it."""

    class Handler(BusyLeader.Handler):
        def do_DELETE(self):
            self.server.commands += 1
            if self.server.commands == 1:
                time.sleep(6)  # After the 5 s of the first connection.
                self.answer(307)
            else:
                self.answer(204)


class Commands(unittest.TestCase):
    def stop_at(self, leader):
        self.enterContext(leader)
        self.addCleanup(leader.shutdown)
        file = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory())) / "cluster.json"
        file.write_text(json.dumps({"controllers": [f"http://127.0.0.1:{leader.server_port}"]}))
        tercet("stop", "shop", "--yes", "--cluster", file)
        return leader

    def test_a_command_that_has_waited_long_at_a_leader_goes_on_to_the_next(self):
        self.assertEqual(self.stop_at(DeposedLeader()).commands, 2)

    def test_a_command_knocks_again_at_a_silent_leader_and_then_keeps_to_one_connection(self):
        leader = self.stop_at(BusyLeader())
        self.assertEqual((leader.connections, leader.commands), (2, 2))
