"""Wrong, missing and other tenants' credentials are refused on every port and route."""

import json
import pathlib
import re
import socket
import ssl
import subprocess
import urllib.parse

from harness import TERCET, ClusterTest, request, tercet, wait_until, wasm

NODE_ROUTES = ["GET /health", "GET /metrics", "GET /v1/counters", "PUT /v1/fault"]
RECORD_ROUTES = ["PUT /v1/recording", "DELETE /v1/recording", "GET /v1/record/0"]
GATEWAY_ROUTES = ["GET /v1/hosted/1/logs", "GET /v1/hosted/1/decisions",
                  "GET /v1/hosted/1/deadlines", "GET /v1/hosted/1/usage", "GET /v1/hosted/1/metrics"]
OPERATOR_ROUTES = [
    "GET /v1/etcd/health", "PUT /v1/hosts/h1/roll",
    "GET /v1/etcd", "GET /v1/guests/anns/decisions", "POST /v1/guests/anns/move",
    "POST /v1/guests/anns/recover", "PUT /v1/hosts/h1/drain", "DELETE /v1/hosts/h1/drain",
    "POST /v1/rebuild",
    "DELETE /v1/nodes/h1", "POST /v1/tenants/bob/token", "DELETE /v1/tenants/bob/token",
    "PUT /v1/tenants/bob/quota", "GET /v1/guests/anns/deadlines"]
GUEST_ROUTES = ["GET /v1/guests/anns", "GET /v1/guests/anns/logs", "GET /v1/guests/anns/usage",
                "GET /v1/guests/anns/metrics",
                "DELETE /v1/guests/anns"]
TENANT_ROUTES = ["GET /v1/leader", "GET /v1/status", "POST /v1/guests", "GET /v1/tenants/ann/quota",
                 *GUEST_ROUTES]
ROUTES = {"h1": NODE_ROUTES + RECORD_ROUTES, "g1": NODE_ROUTES + RECORD_ROUTES + GATEWAY_ROUTES,
          "c1": NODE_ROUTES + OPERATOR_ROUTES + TENANT_ROUTES}
ROUTES["c2"] = ROUTES["c1"]


def tls_context(authority, machine=None):
    context = ssl.create_default_context(cafile=authority)
    if machine:
        context.load_cert_chain(machine / "node.crt", machine / "node.key")
    return context


class Access(ClusterTest):
    SHARED = {"hosts": 7, "controllers": 2, "tenant_call": "https://issuer.example:443"}

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.tokens = {tenant: cls.admit(tenant) for tenant in ("ann", "bob")}
        cls.run_as("ann", "deploy", "anns", wasm("payments"), check=True)
        cls.run_as("bob", "deploy", "bobs", wasm("probe"), check=True)
        cls.secrets = cls.cluster.folder / "credentials"
        cls.strangers = cls.cluster.folder / "strangers"
        tercet("credentials", "--dir", cls.strangers, "--node", "controller:c1@local")

    @classmethod
    def admit(cls, tenant):
        file = cls.cluster.folder / f"{tenant}.json"
        cls.cluster.run("token", tenant, "--out", file)
        return json.loads(file.read_text())["token"]

    @classmethod
    def run_as(cls, tenant, *arguments, check=False):
        return tercet(*arguments, "--cluster", cls.cluster.folder / f"{tenant}.json", check=check)

    def ask(self, node, route, token):
        method, path = route.split()
        return request(method, self.cluster.nodes[node]["admin_url"] + path, token=token)

    def test_every_route_refuses_a_missing_or_wrong_token(self):
        stranger = (self.strangers / "operator.token").read_text().strip()
        for node, routes in ROUTES.items():
            for route in [*routes, "GET /", "GET /no/such"]:
                for token in (None, stranger, self.cluster.token[:-1]):
                    self.assertProblem(self.ask(node, route, token), 401)

    def test_a_tenant_is_refused_on_every_route_of_the_operator(self):
        for node, routes in ROUTES.items():
            for route in set(routes) - set(TENANT_ROUTES):
                self.assertProblem(self.ask(node, route, self.tokens["ann"]),
                                   403 if node.startswith("c") else 401)

    def test_to_a_tenant_the_guest_of_another_is_like_one_that_does_not_exist(self):
        leader = self.cluster.leader()
        for route in GUEST_ROUTES:
            hidden = self.ask(leader, route, self.tokens["bob"])
            absent = self.ask(leader, route.replace("anns", "none"), self.tokens["bob"])
            self.assertProblem(hidden, 404)
            self.assertEqual(hidden.body, absent.body.replace(b"none", b"anns"))
        self.assertEqual(self.cluster.guest("anns")["state"], "serving")
        self.run_as("ann", "logs", "anns", check=True)

    def test_a_tenant_sees_its_own_guests_and_nothing_of_hosts_or_load(self):
        leader = self.cluster.leader()
        status = self.ask(leader, "GET /v1/status", self.tokens["ann"]).json
        guest = self.ask(leader, "GET /v1/guests/anns", self.tokens["ann"]).json
        self.assertEqual(status, {"guests": [guest], "site": self.cluster.status()["site"]})
        self.assertCountEqual(guest, "name tenant feed shard url host_name state reason timing release module"
                                     " revision upgrading slowed awaits_review hold secrets instance left_out restored_from".split())
        self.assertEqual(json.loads(self.run_as("ann", "status", "--json").stdout), status)

    def test_a_tenant_cannot_ask_for_what_would_let_it_watch_its_neighbours(self):
        for flag in ("--on=h1,h4,h7", "--gateway=g1", "--timing=none", "--timing=paper",
                     "--grace=0", "--tick=1ms", "--mips=5000", "--tenant=bob",
                     "--allow-call=" + self.cluster.nodes["h1"]["admin_url"]):
            self.assertRefused(self.run_as("ann", "deploy", "spy", wasm("probe"), flag), "operator")
        self.run_as("ann", "deploy", "fine", wasm("probe"), "--release=scheduled", "--mips=100",
                    "--allow-call=https://issuer.example:443", check=True)
        self.run_as("ann", "stop", "fine", "--yes", check=True)

    def test_a_tenant_cannot_keep_the_leader_busy(self):
        token, leader = self.admit("eve"), self.cluster.leader()
        url = self.cluster.nodes[leader]["admin_url"]
        nested = request("POST", url + "/v1/guests", "[" * 10**7, token=token)
        self.assertIn("too long", nested.json["detail"])
        flood = subprocess.check_output(["wrk", "-t1", "-c8", "-d1s", url + "/v1/status",
                                         "-H", f"Authorization: Bearer {token}"], text=True)
        sent, refused = re.search(r"(\d+) requests in.*responses: (\d+)", flood, re.DOTALL).groups()
        self.assertLess(int(sent) - int(refused), 200)
        self.run_as("bob", "status", check=True)

    def test_a_token_stops_working_when_it_is_replaced_or_revoked(self):
        old, new = self.admit("cat"), self.admit("cat")
        leader = self.cluster.leader()
        wait_until("the new one works", lambda: self.ask(leader, "GET /v1/status", new).status == 200)
        self.assertProblem(self.ask(leader, "GET /v1/status", old), 401)
        self.cluster.run("token", "cat", "--revoke")
        self.assertRefused(self.run_as("cat", "status"), "revoked")

    def test_a_guest_may_require_a_token_of_its_callers(self):
        url = self.deploy("private", "probe", "--caller-token=sesame")
        for token in (None, "sesam", self.tokens["ann"], self.cluster.token):
            self.assertProblem(request("GET", url + "/", token=token), 401)
        self.assertEqual(request("GET", url + "/", token="sesame").json["seq"], 1)

    def test_the_clients_port_serves_nothing_but_guests_and_its_health(self):
        for route in set(ROUTES["g1"] + ROUTES["c1"]) - {"GET /health"}:
            method, path = route.split()
            url = self.cluster.nodes["g1"]["url"] + path
            self.assertProblem(request(method, url, token=self.cluster.token), 404)

    def test_links_and_etcd_take_only_the_clusters_own_certificates(self):
        def is_let_in(port, machine):
            # In TLS 1.3 a client learns that it was refused only when it next reads.
            context = tls_context(self.secrets / "ca.crt", machine)
            try:
                with socket.create_connection(("127.0.0.1", port), timeout=30) as plain, \
                        context.wrap_socket(plain, server_hostname="127.0.0.1") as secure:
                    secure.settimeout(0.3 if machine == ours else 30)
                    return bool(secure.recv(1))
            except TimeoutError:
                return True
            except OSError:
                return False

        ours = self.secrets / "nodes/c1"
        places = json.loads((self.cluster.folder / "layout.json").read_text())["places"]
        first = {place["role"]: place for place in places if place["number"] == 1}
        for port in (first["host"]["port"], first["controller"]["port"], first["etcd"]["port"],
                     first["etcd"]["admin_port"]):
            admitted = [is_let_in(port, machine)
                        for machine in (ours, self.strangers / "nodes/c1", None)]
            self.assertEqual(admitted, [True, False, False], port)

    def test_secrets_and_data_are_for_their_owner_alone(self):
        folder = self.cluster.folder
        for path in (self.cluster.file, folder / "ann.json", folder / "hosts", folder / "etcd",
                     self.secrets, *(path for path in self.secrets.rglob("*") if path.is_file())):
            self.assertEqual(path.stat().st_mode & 0o077, 0, path)

    def test_up_listens_on_loopback_only(self):
        places = json.loads((self.cluster.folder / "layout.json").read_text())["places"]
        ports = {place[kind] for place in places for kind in ("port", "admin_port")}
        rows = [line.split() for line in pathlib.Path("/proc/net/tcp").read_text().splitlines()]
        listening = {int(row[1][9:], 16): row[1][:8] for row in rows[1:] if row[3] == "0A"}
        self.assertEqual({listening.get(port) for port in ports}, {"0100007F"})

    def test_a_node_refuses_to_listen_beyond_loopback_unprotected(self):
        etcd = "--etcd=http://127.0.0.1:1"
        for role in (["host", "--join=127.0.0.1:1", "--data-dir", self.cluster.folder / "x"],
                     ["gateway", etcd], ["controller", etcd]):
            for exposed in (["--listen=0.0.0.0:0", "--admin=127.0.0.1:0"],
                            ["--listen=127.0.0.1:0", "--admin=0.0.0.0:0"]):
                done = tercet(*role, "--id=x", *exposed, check=False)
                self.assertRefused(done, "beyond loopback", "--insecure")


class RealMachines(ClusterTest):
    def test_a_host_started_by_flags_joins_with_its_own_credentials_and_refuses_faults(self):
        cluster = self.start(hosts=2, client_tls=True)
        secrets = cluster.folder / "credentials"
        tercet("credentials", "--dir", secrets, "--node", "host:far@rack-7,127.0.0.1")
        controller = json.loads((cluster.folder / "layout.json").read_text())["places"][1]
        host = subprocess.Popen(
            [TERCET, "host", "--id=far", "--machine=rack-7", "--listen=0.0.0.0:0",
             "--advertise=127.0.0.1", f"--join=127.0.0.1:{controller['port']}",
             "--credentials", secrets / "nodes/far", "--data-dir", cluster.folder / "far"],
            stderr=subprocess.DEVNULL)
        self.addCleanup(host.wait)
        self.addCleanup(host.terminate)
        far = wait_until("it has joined", lambda: next(
            (node for node in cluster.status()["hosts"] if node["id"] == "far"
             and node["state"] == "up"), None))
        self.assertEqual((far["machine"], urllib.parse.urlsplit(far["admin_url"]).scheme),
                         ("rack-7", "https"))
        self.assertRefused(cluster.run("inject", "far", "--cpu=50", check=False), "--allow-inject")

        url = cluster.deploy("shop")
        self.assertTrue(url.startswith("https://"))
        self.assertEqual(request("GET", url + "/total", tls=tls_context(secrets / "ca.crt")).json,
                         {"seq": 1, "total": 10**9})
