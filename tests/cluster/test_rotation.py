"""Credentials are replaced and nodes are revoked while clients call, and no request fails."""

import collections
import contextlib
import fcntl
import http.client
import json
import os
import pathlib
import re
import shutil
import socket
import ssl
import subprocess
import threading
import time
import urllib.parse

import faults
from harness import PATIENCE, TERCET, ClusterTest, request, tercet, wait_until
from marks import quiet

LOCKS = pathlib.Path("/proc/locks")


class Caller(threading.Thread):
    """It never repeats a request, so every failure shows."""

    def __init__(self, url):
        super().__init__(daemon=True)
        self.url = urllib.parse.urlsplit(url)
        self.outcomes = collections.Counter()
        self.stopping = False
        self.start()

    def run(self):
        connection = http.client.HTTPConnection(self.url.netloc, timeout=PATIENCE)
        with contextlib.closing(connection):
            while not self.stopping:
                try:
                    connection.request("GET", self.url.path)
                    response = connection.getresponse()
                    body = response.read()
                    self.outcomes[200 if response.status == 200 else body] += 1
                except (OSError, http.client.HTTPException) as error:
                    self.outcomes[repr(error)] += 1
                    return

    def stop(self):
        self.stopping = True
        self.join()


class Intruder:
    """Holds a copy of a node's files, and takes no hint to stop."""

    def __init__(self, cluster, node):
        self.node = node
        self.files = shutil.copytree(cluster.folder / "credentials/nodes" / node, cluster.folder / f"stolen-{node}")
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls.check_hostname = False
        self.tls.verify_mode = ssl.CERT_NONE
        self.tls.load_cert_chain(self.files / "node.crt", self.files / "node.key")

    @contextlib.contextmanager
    def link_to(self, port):
        with self.tls.wrap_socket(socket.create_connection(("127.0.0.1", port), PATIENCE)) as link:
            link.sendall(f"tercet-link 1 {self.node}\n".encode())
            yield link

    def gets_link_to(self, port):
        """A node says nothing on a new link, and waits for longer than this before it closes one."""
        with contextlib.suppress(ssl.SSLError, ConnectionError), self.link_to(port) as link:
            return not is_closed(link, 0.5)
        return False

    def is_refused_by(self, port):
        return wait_until(f"port {port} refuses {self.node}", lambda: not self.gets_link_to(port), 5)

    def reads_etcd(self, port):
        with contextlib.suppress(ssl.SSLError, ConnectionError):
            return request("POST", f"https://127.0.0.1:{port}/v3/kv/range", {"key": "AA=="}, tls=self.tls).status == 200
        return False


def is_closed(link, patience):
    link.settimeout(patience)
    try:
        return link.recv(1) == b""
    except TimeoutError:
        return False
    except (ssl.SSLError, ConnectionError):
        return True


class RotationTest(ClusterTest):
    def port(self, node):
        places = json.loads((self.cluster.folder / "layout.json").read_text())["places"]
        return next(place["port"] for place in places if f"{place['role'][0]}{place['number']}" == node)

    def rotate(self, *arguments, folder=None, check=True):
        done = tercet("rotate", *arguments, "--dir", folder or self.cluster.folder, "--json", check=check)
        self.cluster.token = json.loads(self.cluster.file.read_text())["token"]
        return json.loads(done.stdout) if check else done

    def start_callers(self, guests):
        """Through every gateway, so that some requests are passed on."""
        self.callers = []
        for gateway in self.cluster.ids("g"):
            for guest in guests:
                url = f"{self.cluster.nodes[gateway]['url']}/g/{guest}/total"
                wait_until(f"{url} answers", lambda url=url: request("GET", url).status == 200)
                self.callers += [Caller(url), Caller(url)]
        for caller in self.callers:
            self.addCleanup(caller.stop)

    def assertNoRequestFailed(self):
        for caller in self.callers:
            enough = caller.outcomes[200] + 10
            wait_until("a caller has had more replies", lambda caller=caller, enough=enough:
                       caller.outcomes[200] >= enough or not caller.is_alive())
            caller.stop()
        outcomes = sum((caller.outcomes for caller in self.callers), collections.Counter())
        self.assertEqual(list(outcomes), [200], outcomes)
        return outcomes[200]


class UnderLoad(RotationTest):
    @quiet
    def test_the_authority_is_replaced_and_a_host_revoked_and_no_request_fails(self):
        cluster = self.start(hosts=12, gateways=2, controllers=2, etcd_members=3)
        load = self.start_load(["h1,h2,h3", "h1,h4,h5", "h2,h4,h6"])
        # The bench accounts for every request to its guests, so these callers have their own.
        cluster.deploy("shop", "payments", "--on=h1,h6,h7")
        guests = [*load.guests, "shop"]
        self.start_callers(["shop"])
        pids = {node: cluster.pid(node) for node in cluster.nodes}
        old_gateway, old_controller = Intruder(cluster, "g1"), Intruder(cluster, "c1")
        self.assertTrue(old_gateway.gets_link_to(self.port("h2")))
        self.assertTrue(old_controller.reads_etcd(self.port("e1")))

        began = time.monotonic()
        self.assertTrue(self.rotate("authority")["finished"])
        rotated = time.monotonic()
        self.assertEqual({node: cluster.pid(node) for node in cluster.nodes}, pids)
        for node in cluster.ids("h") + cluster.ids("c"):
            self.assertTrue(old_gateway.is_refused_by(self.port(node)), node)
        for member in cluster.ids("e"):
            self.assertFalse(old_controller.reads_etcd(self.port(member)), member)
        for log in cluster.folder.glob("logs/[hgc]*.log"):
            self.assertNotIn("closed a link", log.read_text(), log)

        cluster.run("revoke", "h1")
        wait_until("h1 has no seat", lambda: not any("h1" in cluster.seats(guest) for guest in guests))
        cluster.await_whole()
        load.await_replies()
        replies = self.assertNoRequestFailed()
        report, _ = self.verify(max_pause="2s")
        print(f"\nThe rotation took {rotated - began:.1f} s. Callers that never repeat had {replies} replies.")
        print(f"The bench: {report['counts']}, and its longest stall {report['longest_stall_ms']} ms.")
        self.assertEqual(report["counts"]["refused"], 0)
        self.assertEqual([(action["action"], action["subject"]) for action in cluster.report("history")["actions"][len(guests):]],
                         3 * [("rotate", "authority")] + [("revoke", "h1")])

    def test_the_operators_token_and_the_certificates_are_replaced_and_no_request_fails(self):
        cluster = self.start(hosts=3, gateways=2, controllers=2)
        cluster.deploy("shop")
        self.start_callers(["shop"])
        old_token, old_page = cluster.token, cluster.report("page")["url"]
        self.rotate("token")
        for node in cluster.nodes.values():
            self.assertEqual(request("GET", node["admin_url"] + "/health", token=old_token).status, 401)
        self.assertEqual(request("GET", old_page).status, 401)
        cluster.run("backup", "shop", cluster.folder / "shop.backup")

        self.rotate("certificates", "--days=5")
        for node in cluster.nodes:
            days = {name.split('"')[1].split()[0]: round((expiry - time.time()) / 86400)
                    for name, expiry in cluster.metrics(node).items() if name.startswith("tercet_certificate_expiry")}
            self.assertEqual((days["node"], days["authority"]), (5, 3650))
            if node == cluster.leader():
                self.assertEqual(days["etcd"], 5)
        self.assertNoRequestFailed()

    def test_a_rotation_goes_on_after_it_and_some_nodes_have_been_killed_in_each_step(self):
        cluster = self.start(hosts=6, gateways=2, controllers=2)
        load = self.start_load(["h1,h2,h3", "h1,h4,h5"])
        state = cluster.folder / "credentials/rotation/state.json"
        for step, host in enumerate(("h1", "h2", "h4"), start=1):
            with subprocess.Popen([TERCET, "rotate", "authority", "--dir", cluster.folder]) as command:
                wait_until(f"step {step} has begun", lambda step=step: state.exists()
                           and json.loads(state.read_text())["begun"] >= step)
                command.kill()
            with faults.killed(cluster, host, cluster.leader()):
                load.await_replies()
            cluster.await_whole()
        self.assertTrue(self.rotate("authority")["finished"])
        self.verify()


class ScheduledBackups(RotationTest):
    def test_they_go_on_under_a_new_token(self):
        cluster = self.start(hosts=3)
        cluster.deploy("shop")
        folder = cluster.folder / "backups"
        command = [TERCET, "backup", "--all", folder, "--every=200ms", "--keep=1000", "--cluster", cluster.file]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as schedule:
            try:
                wait_until("there is a backup", lambda: list(folder.glob("*/*.backup")))
                self.rotate("token")
                before = len(list(folder.glob("*/*.backup")))
                wait_until("there are more", lambda: len(list(folder.glob("*/*.backup"))) > before + 1)
            finally:
                schedule.kill()


class AdminPorts(RotationTest):
    def test_those_under_tls_show_the_new_certificate(self):
        # That is loopback, but nodes do not take it for such.
        cluster = self.start(hosts=3, bind="127.1", client_tls=True)
        before = shutil.copy(cluster.file, cluster.folder / "before.json")
        cluster.deploy("shop")
        self.rotate("authority")
        self.assertRefused(tercet("status", "--cluster", before, check=False), "TLS")
        cluster.run("backup", "shop", cluster.folder / "shop.backup")


class Clients(RotationTest):
    def test_one_that_trusts_the_default_certificate_outlasts_a_new_authority(self):
        cluster = self.start(hosts=3, gateways=1, archivers=0, client_tls=True)
        authority = cluster.folder / "credentials/ca.crt"

        def shown_to(trust, gateway):
            place = urllib.parse.urlsplit(cluster.nodes[gateway]["url"])
            with trust.wrap_socket(socket.create_connection((place.hostname, place.port), PATIENCE),
                                   server_hostname=place.hostname) as link:
                return link.getpeercert()["issuer"]

        for gateways in (2, 3):
            former = ssl.create_default_context(cafile=authority)
            former.verify_flags |= ssl.VERIFY_X509_STRICT
            issuer = shown_to(former, "g1")
            self.rotate("authority")
            cluster.up(gateways=gateways)
            wait_until("g1 shows a new certificate", lambda former=former, issuer=issuer: shown_to(former, "g1") != issuer)
            for gateway in cluster.ids("g"):
                wait_until(f"{gateway} does too", lambda former=former, gateway=gateway:
                           shown_to(former, gateway) == shown_to(former, "g1"))
                shown_to(ssl.create_default_context(cafile=authority), gateway)


class Revocation(RotationTest):
    def test_a_revoked_host_loses_its_links_and_stays_out_across_restarts_and_a_new_leader(self):
        cluster = self.start(hosts=5, controllers=2)
        cluster.deploy("shop", "payments", "--on=h1,h2,h3")
        thief, honest = Intruder(cluster, "h1"), Intruder(cluster, "h5")
        ports = [self.port(node) for node in ("h2", "c1", "c2")]
        self.assertRefused(cluster.run("revoke", "h11", check=False), "--force")
        for port in ports:
            self.assertTrue(thief.gets_link_to(port))
        # Stopped, it cannot leave of its own accord.
        with faults.paused(cluster, "h1"), thief.link_to(ports[0]) as link:
            self.assertFalse(is_closed(link, 0.2))
            cluster.run("revoke", "h1")
            self.assertTrue(is_closed(link, PATIENCE))
            self.assertIn("closed a link to h1, which is revoked", (cluster.folder / "logs/h2.log").read_text())

        # With a seat lost, another restarted and a new gateway, the guest would rightly wait.
        wait_until("h1 has no seat", lambda: "h1" not in cluster.seats("shop"))
        cluster.await_whole()
        cluster.kill(cluster.leader(), "h2", "g1")
        cluster.up()
        for port in ports:
            self.assertTrue(thief.is_refused_by(port))
            self.assertTrue(honest.gets_link_to(port))
        self.assertEqual(cluster.insist("shop", "GET", "/total").status, 200)
        self.assertEqual({host["id"] for host in cluster.status()["hosts"] if host["state"] != "up"}, {"h1"})
        self.assertRefused(tercet("credentials", "--dir", cluster.folder / "credentials", "--node=host:h1@m", check=False), "revoked")
        self.rotate("certificates")
        self.assertEqual((thief.files / "node.crt").read_text(), (cluster.folder / "credentials/nodes/h1/node.crt").read_text())

    def test_it_names_a_node_that_is_cut_off_from_etcd_and_none_that_has_ended(self):
        cluster = self.start(hosts=3)
        cluster.kill("h3")
        cluster.run("inject", "g1", "--cut-etcd")
        refused = cluster.run("revoke", "stolen", "--force", check=False)
        self.assertRefused(refused, "stolen is revoked, but", "g1: ")
        self.assertNotIn("h3", refused.stderr)
        cluster.run("inject", "g1", "--clear")
        cluster.run("revoke", "stolen", "--force")
        url = cluster.nodes["g1"]["admin_url"] + "/v1/credentials/revoked/stolen"
        self.assertEqual(request("GET", url, token=cluster.token).status, 204)

    def test_a_rotation_that_gave_a_node_its_key_is_followed_by_one_that_shuts_it_out(self):
        cluster = self.start(hosts=3, gateways=2)
        credentials = cluster.folder / "credentials"
        shutil.copy(cluster.file, credentials)
        self.assertEqual(self.rotate("authority", folder=credentials)["step"], 1)
        cluster.kill("e1")
        cluster.up()
        self.assertEqual(self.rotate("authority", folder=credentials)["step"], 2)
        shutil.copy(credentials / "cluster.json", cluster.file)
        thief = Intruder(cluster, "g2")
        cluster.ended.add("g2")
        cluster.run("revoke", "g2")
        self.assertTrue(thief.reads_etcd(self.port("e1")))
        self.assertTrue(self.rotate("authority")["finished"])
        self.assertFalse(thief.reads_etcd(self.port("e1")))

    def test_the_leader_and_a_gateway_can_be_revoked_but_not_the_last_controller(self):
        cluster = self.start(hosts=3, gateways=2, controllers=2)
        cluster.deploy("shop", "payments", "--gateway=g1")
        leader = cluster.leader()
        self.assertIn("rotate authority", cluster.run("revoke", leader).stdout)
        cluster.run("revoke", "g1")
        cluster.await_exit(leader, "g1")
        self.assertTrue(cluster.has_left_as_revoked(leader) and cluster.has_left_as_revoked("g1"))
        self.assertEqual(cluster.insist("shop", "GET", "/total").status, 200)
        self.assertRefused(cluster.run("revoke", cluster.leader(), check=False), "only controller")
        self.rotate("authority")


class ByHand(RotationTest):
    """As on real machines: the operator's folder is not the one that the nodes read."""

    def setUp(self):
        self.start(hosts=3)
        self.read = self.cluster.folder / "credentials"
        self.own = shutil.copytree(self.read, self.cluster.folder / "operator")
        shutil.copy(self.cluster.file, self.own)

    def step(self, *flags, **options):
        return self.rotate("authority", *flags, folder=self.own, **options)

    def copy(self, *nodes, files="*"):
        for node in nodes or self.cluster.ids(""):
            for file in (self.own / "nodes" / node).glob(files):
                shutil.copy(file, self.read / "nodes" / node)

    def restart_etcd(self):
        self.cluster.kill("e1")
        self.cluster.up()

    def assertAwaits(self, *words):
        wait_until(f"it awaits only {words}", lambda: self.awaited() == list(words))

    def awaited(self):
        refusal = self.step("--patience=0", check=False)
        self.assertRefused(refusal)
        return [line.split(":")[0].strip() for line in refusal.stderr.splitlines()[1:]]

    def test_no_step_is_taken_until_everybody_has_the_last(self):
        cluster = self.cluster
        cluster.deploy("shop")
        self.start_callers(["shop"])
        self.assertTrue((step := self.step())["restart_etcd"])
        self.assertIn("so must the clients", step["done"])
        self.assertRefused(self.rotate("token", folder=self.own, check=False), "under way")
        self.copy("h1", "h2", "g1", "c1", "a1", "a2", "a3", "e1")
        self.assertAwaits("h3", "e1")
        self.restart_etcd()
        self.copy("h3")

        self.assertEqual(self.step()["step"], 2)
        (self.read / "nodes/h1/node.key").write_text((self.own / "nodes/h1/node.key").read_text()[:100])
        self.copy("h1", files="node.crt")
        wait_until("h1 finds the key wrong", lambda: cluster.metrics("h1")["tercet_credentials_fault"])
        self.copy("h1", "h2", "h3", "g1", "c1", "a1", "a2", "a3")
        self.assertAwaits("e1")
        self.copy("e1")

        self.assertEqual(self.step()["step"], 3)
        self.copy()
        self.assertAwaits("e1")
        self.restart_etcd()
        self.assertTrue(self.step()["finished"])
        self.assertFalse((self.own / "rotation").exists())
        self.assertNoRequestFailed()

    def test_commands_that_change_the_credentials_wait_for_each_other(self):
        before = (self.own / "ca.crt").read_text()
        folder = os.open(self.own, os.O_RDONLY)
        fcntl.flock(folder, fcntl.LOCK_EX)
        commands = [subprocess.Popen([TERCET, *words, "--dir", self.own], stdout=subprocess.DEVNULL) for words in
                    [("rotate", "authority", "--offline")] * 2 + [("credentials", "--node=host:h9@localhost")]]

        def waits_or_has_ended(command):
            return command.poll() is not None or re.search(rf"-> FLOCK .* {command.pid} ", LOCKS.read_text())
        wait_until("each has reached the folder", lambda: all(map(waits_or_has_ended, commands)))
        meanwhile = (self.own / "ca.crt").read_text(), (self.own / "nodes/h9").exists()
        os.close(folder)
        self.assertEqual(([command.wait() for command in commands], meanwhile), ([0, 0, 0], (before, False)))
        self.cluster.down()
        self.copy()
        self.cluster.up()

    def test_nodes_start_whichever_of_key_and_certificate_has_been_replaced(self):
        self.cluster.deploy("shop")
        for copied in ("node.key", "node.crt"):
            self.cluster.down()
            self.rotate("certificates", "--offline", folder=self.own)
            self.copy(files=copied)
            self.cluster.up()
            self.assertEqual(self.cluster.insist("shop", "GET", "/total").status, 200)

    def test_a_cluster_that_is_stopped_gets_a_new_authority_at_once(self):
        self.cluster.deploy("shop")
        thief = Intruder(self.cluster, "g1")
        self.cluster.down()
        self.assertRefused(self.step(check=False), "--offline")
        self.step("--offline")
        self.copy()
        self.cluster.up()
        self.assertEqual(self.cluster.insist("shop", "GET", "/total").status, 200)
        self.assertTrue(thief.is_refused_by(self.port("h1")))
