"""A broken host answers a backup with a sound state that is not its guest's."""

import http.server
import json
import threading

from harness import fresh_key, request, wait_until
from test_broken_host import Intrusion

HOST = "/tercet/state/hosts/h1"


class FalseBackups(Intrusion):
    def pose_as_admin_port(self, change):
        """Of h1. The real one does the work, on what `change` makes of each path and order."""
        real = self.cluster.nodes["h1"]["admin_url"]
        asked = []

        class Handler(http.server.BaseHTTPRequestHandler):
            def answer(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                path, order = change(self.path, json.loads(body) if body else None)
                reply = request(self.command, real + path, order,
                                {"Authorization": self.headers["Authorization"]})
                asked.append(path)
                self.send_response(reply.status)
                self.send_header("Content-Length", str(len(reply.body)))
                self.end_headers()
                self.wfile.write(reply.body)

            do_GET = do_POST = answer

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        url = f"http://127.0.0.1:{server.server_port}"
        self.operators_etcd.write(HOST, self.operators_etcd.record(HOST) | {"admin": url})
        wait_until("the controller has heard", lambda: url in json.dumps(self.cluster.status()))
        return asked

    def test_a_backup_holds_only_a_state_that_two_hosts_gave(self):
        self.break_in(hosts=9)
        cluster = self.cluster
        cluster.deploy("shop", "payments", "--on=h1,h2,h3")
        cluster.deploy("decoy", "payments", "--on=h1,h4,h5", "--env=BALANCE=7")
        cluster.insist("decoy", "GET", "/balance/1")
        cluster.insist("shop", "POST", "/transfer", {"from": 0, "to": 1, "amount": 5}, fresh_key())
        path = cluster.folder / "shop.backup"
        cluster.run("backup", "decoy", path)
        shop, decoy = (str(cluster.guest(name)["id"]) for name in ("shop", "decoy"))
        # It needs no snapshot of its own, so it is always the first to answer.
        asked = self.pose_as_admin_port(
            lambda route, order: (route.replace(shop, decoy), order and order | {"at_least": 2}))
        cluster.run("backup", "shop", path)
        self.assertTrue(any(route.startswith("/v1/exports/") for route in asked), asked)
        cluster.run("restore", "copy", path)
        self.assertEqual(cluster.insist("copy", "GET", "/balance/1").json["balance"], 1_000_005)

    def test_a_host_that_knows_nothing_of_digests_can_be_the_only_witness(self):
        self.break_in(hosts=3)
        self.cluster.deploy("shop")
        self.cluster.insist("shop", "GET", "/balance/1")
        self.pose_as_admin_port(lambda route, order: (route, order and order | {"digest_only": False}))
        self.cluster.kill("h3")
        for _ in range(3):
            self.cluster.run("backup", "shop", self.cluster.folder / "shop.backup")
