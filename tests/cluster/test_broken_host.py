"""An intruder holds everything on h1's machine. Each thing that it tries fails, and the same thing
succeeds with the right credentials.
"""

import hashlib
import hmac
import json
import pathlib
import re
import shutil
import time

import faults
import links
import host_files
from harness import ClusterTest, fresh_key, request, wait_until
from links import Etcd, Link, Proxy

SECRET = "PASSWORD=only-its-own-hosts-know"
GUEST = "/tercet/state/routes/guests/victim"
SPEC = "/tercet/state/routes/specs/victim"


def sha256(text):
    return hashlib.sha256(text.encode()).hexdigest()


class Intrusion(ClusterTest):
    def break_in(self, **flags):
        cluster = self.start(**flags)
        places = json.loads((cluster.folder / "layout.json").read_text())["places"]
        self.places = {f"{place['role'][0]}{place['number']}": place for place in places}
        self.stolen = shutil.copytree(self.keys("h1"), cluster.folder / "stolen")
        self.operators_etcd = self.etcd(self.keys("c1"))

    def keys(self, node):
        return self.cluster.folder / "credentials/nodes" / node

    def etcd(self, credentials):
        return Etcd(self.places["e1"]["port"], credentials)

    def proxies(self, credentials, host):
        return [Proxy(port, credentials, host)
                for port in (self.places["c1"]["port"], self.places["g1"]["proxy_port"])]

    def dial(self, node, credentials):
        return Link.dial(self.places[node]["port"], credentials)


class AnothersGuest(Intrusion):
    """h1 holds a guest that is under load all the while. The victim is on h4, h5 and h6."""

    def setUp(self):
        self.break_in(hosts=7)
        self.cluster.deploy("victim", "probe", "--on=h4,h5,h6", f"--env={SECRET}")
        self.start_load(["h1,h2,h3"])
        self.call_victim()
        self.victim = self.operators_etcd.record(GUEST)
        self.id = self.cluster.guest("victim")["id"]
        self.ways_to_etcd = [self.etcd(self.stolen), *self.proxies(self.stolen, "h1"),
                             *self.proxies(self.stolen, "h4")]

    def call_victim(self):
        self.assertEqual(self.cluster.insist("victim", "GET", "/").status, 200)

    def assertUnharmed(self):
        self.call_victim()
        record = self.operators_etcd.record(GUEST)
        self.assertEqual((record["assignment"]["epoch"], record["suspended"]),
                         (self.victim["assignment"]["epoch"], False))
        self.assertNotIn("draining", {host["state"] for host in self.cluster.status()["hosts"]})
        self.verify()

    def everything_on(self, host):
        folders = (self.keys(host), self.cluster.data_dir(host))
        with faults.paused(self.cluster, host):
            files = [*(path for folder in folders for path in folder.iterdir()),
                     self.cluster.folder / f"logs/{host}.log",
                     pathlib.Path(f"/proc/{self.cluster.pid(host)}/cmdline")]
            return b"\n".join([*(path.read_bytes() for path in files), host_files.plain_log(folders[1]),
                               *map(host_files.plain_snapshot, folders[1].glob("snapshot-*"))])

    def stolen_tokens(self):
        """Whatever looks like one in its folder, those that it is sent, and what those lead to."""
        key = sha256(f"nodes of {self.cluster.token}")
        own = hmac.new(key.encode(), b"h1", "sha256").hexdigest()
        self.assertEqual(self.ask("h1", "GET /health", own), 200)
        text = "".join(path.read_text() for path in self.stolen.iterdir())
        found = {own, *re.findall("[0-9a-f]{64}", text)}
        return found | {sha256(f"viewer of {token}") for token in found}

    def ask(self, node, route, token):
        method, path = route.split()
        return request(method, self.cluster.nodes[node]["admin_url"] + path, "{}", token=token).status

    def assertNoTokenOpens(self, node, route):
        self.assertEqual({self.ask(node, route, token) for token in self.stolen_tokens()}, {401})

    def pose_as_its_gateway(self, credentials):
        """Returns h4's answer to a fence in a later epoch, which would lock the real one out."""
        with self.dial("h4", credentials) as link:
            link.send(links.hello_to_host("h4"), links.frame_to_host(self.id, 1000, "Fence", 0))
            return link.receive()

    def ask_for_snapshot(self):
        """A host keeps a stranger waiting, until it speaks again."""
        with self.dial("h4", self.stolen) as link:
            link.send(links.hello_to_host("h4", snapshot_of=self.id), b"")
            return link.receive()

    def ask_for_pages(self, credentials):
        """For none, so the answer is empty if there is one."""
        with self.dial("h4", credentials) as link:
            link.send(links.hello_to_host("h4", self.id, links.SINGLE_PAGES), links.encode(0))
            return link.receive()

    def ask_for_module(self, credentials):
        with self.dial("h4", credentials) as link:
            link.send(links.hello_to_host("h4", 0, links.MODULE_CHUNKS),
                      links.encode(self.cluster.guest("victim")["module"], 0, 1, "a made-up ticket"))
            return link.receive()

    def test_it_cannot_read_the_guests_secrets(self):
        loot = self.everything_on("h1")
        for secret in (SECRET, self.cluster.token, sha256(f"viewer of {self.cluster.token}")):
            self.assertNotIn(secret.encode(), loot)
        self.assertIn(SECRET.encode(), self.everything_on("h4"))

        module = f"/tercet/chunks/{self.cluster.guest('victim')['module']}/0000"
        for way in self.ways_to_etcd:
            for prefix in ("/tercet/", GUEST, SPEC, "/tercet/tenancies/", "/tercet/tenancies/h4/",
                           "/tercet/chunks/", module):
                self.assertIsNone(way.read(prefix), prefix)
        self.assertIn(b"victim", self.operators_etcd.read(SPEC))
        self.assertNotIn(SECRET.encode(), self.operators_etcd.read("/tercet/"))
        for way in (self.operators_etcd, *self.proxies(self.keys("h4"), "h4")):
            self.assertIn(b"victim", way.read("/tercet/tenancies/h4/"))
        self.assertIsNone(self.ask_for_module(self.stolen))
        self.assertGreater(len(self.ask_for_module(self.keys("h5"))), 1000)

        self.assertNoTokenOpens("h4", f"POST /v1/hosted/{self.id}/export")
        self.assertNoTokenOpens("g1", f"GET /v1/hosted/{self.id}/logs")
        self.assertNoTokenOpens("c1", "POST /v1/guests/victim/backup")
        self.assertNoTokenOpens("c1", "GET /v1/status")
        self.assertEqual(self.ask("c1", "POST /v1/guests/victim/backup", self.cluster.token), 200)

        wait_until("h4 has a snapshot", lambda: self.ask(
            "h4", f"POST /v1/hosted/{self.id}/export", self.cluster.token) == 200)
        self.assertIsNone(self.ask_for_snapshot())
        self.assertIsNone(self.ask_for_pages(self.stolen))
        self.assertEqual(self.ask_for_pages(self.keys("h5")), b"")
        self.assertIsNone(self.pose_as_its_gateway(self.stolen))
        with self.dial("h4", self.keys("g1")) as link:
            link.send(links.hello_to_host("h4"), links.frame_to_host(self.id, 0, "Supply", "h1"))
            wait_until("its gateway's word lets h1 have it", self.ask_for_snapshot)
        self.assertUnharmed()

    def test_it_cannot_change_placement(self):
        own_key, seats_key = "/tercet/state/hosts/h1", "/tercet/state/hosts/h4"
        own, seats = map(self.operators_etcd.record, (own_key, seats_key))
        moved = json.loads(json.dumps(self.victim).replace('"h4"', '"h1"'))
        config = self.operators_etcd.record(f"/tercet/tenancies/h4/{self.id}")
        for way in self.ways_to_etcd:
            for key, value in [(GUEST, moved), (f"/tercet/tenancies/h1/{self.id}", config),
                               ("/tercet/state/drains/h4", {}), (seats_key, seats | {"slots": 1}),
                               (own_key, own | {"slots": 1000}), (own_key, own | {"machine": "m9"}),
                               (own_key, own | {"address": ""}), (own_key, own | {"id": "h4"})]:
                time.sleep(0.1)  # Or it would be refused for writing too often, whatever it wrote.
                self.assertFalse(way.write(key, value), (key, value))
        self.assertNoTokenOpens("c1", "PUT /v1/hosts/h4/drain")
        self.assertIsNone(self.greet_as_the_gateway(self.stolen))
        self.assertUnharmed()

        self.assertTrue(self.greet_as_the_gateway(self.keys("g1")))
        self.assertTrue(self.proxies(self.keys("h4"), "h4")[0].write(seats_key, seats | {"slots": 1}))
        self.assertTrue(self.operators_etcd.write(own_key, own | {"slots": 1000}))
        wait_until("both count", lambda: {1, 1000} < {
            host["slots"] for host in self.cluster.status()["hosts"]})
        self.assertEqual(self.ask("c1", "PUT /v1/hosts/h4/drain", self.cluster.token), 204)
        wait_until("the guest has moved", lambda: "h4" not in self.cluster.seats("victim"))

    def greet_as_the_gateway(self, credentials):
        """Only a gateway's reports make a controller replace a host."""
        with self.dial("c1", credentials) as link:
            link.send(links.hello_to_controller("Hello", links.golden("enumerators", "Role::kGateway"),
                                                "g1", 1),
                      links.to_controller("Heartbeat", 0, 0, 0, 0, 0, 0))
            return link.receive()

    def claim_a_later_replica(self, seal_key):
        """As after a restore of etcd, when that suspends the guest."""
        lineage = self.victim["lineage"] | {"swaps": 9}  # A false gateway may cost it a real swap.
        sealed = links.encode("h1", self.id, 1, 1, 0, 3, *lineage["first_seats"], 9)
        replica = {"guest": self.id, "name": "victim", "epoch": 1, "version": 1, "lineage": lineage,
                   "seal": hmac.new(hmac.digest(seal_key, b"place", "sha256"), sealed, "sha256").hexdigest()[:32]}
        self.assertTrue(self.proxies(self.stolen, "h1")[0].write(
            "/tercet/state/kept/h1", {"format": self.victim["format"], "replicas": [replica]}))

    def test_it_cannot_stop_the_guest(self):
        config = f"/tercet/tenancies/h4/{self.id}"
        tombstone = {"format": self.victim["format"], "tombstone": {"guest": self.id, "stopped": True}}
        for way in self.ways_to_etcd:
            for key, value in [(GUEST, None), (SPEC, None), (config, None), (f"{config}.spec", None),
                               (config, tombstone)]:
                time.sleep(0.1)
                self.assertFalse(way.write(key, value), key)
        # Not even a guest's own host may take its replica config away.
        for key in (config, f"{config}.spec"):
            _, revision = self.operators_etcd.items(config)[key]
            self.assertIsNone(self.proxies(self.keys("h4"), "h4")[0].write(key, None, revision), key)
        self.assertNoTokenOpens("c1", "DELETE /v1/guests/victim")
        self.assertNoTokenOpens("c1", "DELETE /v1/guests/victim?force=true")
        self.assertNoTokenOpens("g1", "PUT /v1/fault")
        self.assertIsNone(self.pose_as_its_gateway(self.stolen))
        self.claim_a_later_replica(seal_key=b"")
        wait_until("the controller has read that", lambda: self.cluster.status()["hosts"][0]["kept"])
        self.assertUnharmed()

        self.assertEqual(self.ask("g1", "PUT /v1/fault", self.cluster.token), 204)
        self.assertTrue(self.pose_as_its_gateway(self.keys("g1")))
        self.claim_a_later_replica((self.keys("c1") / "seal.key").read_bytes().strip())
        wait_until("it is suspended", lambda: self.operators_etcd.record(GUEST)["suspended"])
        self.assertEqual(self.ask("c1", "DELETE /v1/guests/victim?force=true", self.cluster.token), 204)


class ItsOwnGuest(Intrusion):
    """h1 has a seat, and gives wrong outputs. It can also draw h2's traffic to itself."""

    RIGHT, WRONG = 1_000_000_000, 9_999_999_999

    def setUp(self):
        self.break_in(hosts=3)
        self.url = self.cluster.deploy("shop")
        self.first = self.stand_in_for("h1", self.stolen)
        wait_until("the gateway takes it for h1", lambda: self.first.links)
        self.cluster.await_whole()

    def stand_in_for(self, host, credentials):
        forger = links.Forger(credentials, self.places[host]["port"], self.keys("g1"),
                              (str(self.RIGHT).encode(), str(self.WRONG).encode()))
        self.addCleanup(forger.close)
        self.redirect(host, forger.address)
        return forger

    def redirect(self, host, address):
        key = f"/tercet/state/hosts/{host}"
        self.operators_etcd.write(key, self.operators_etcd.record(key) | {"address": address})

    def total(self, key=None):
        return self.cluster.insist("shop", "GET", "/total", headers=key).json["total"]

    def test_it_cannot_forge_a_second_copy_of_an_output(self):
        def has_forged():
            self.assertEqual(self.total(), self.RIGHT)
            return self.first.forged >= 3
        wait_until("it has sent some wrong outputs, each twice", has_forged)

        second = self.stand_in_for("h2", self.stolen)
        wait_until("the gateway has hung up on it", lambda: second.spurned >= 3)
        key = fresh_key()
        self.cluster.insist("shop", "GET", "/total", headers=key | {"Prefer": "respond-async"})
        self.redirect("h2", f"127.0.0.1:{self.places['h2']['port']}")
        self.assertEqual(self.total(key), self.RIGHT)
        self.assertEqual(second.links, 0)

    def test_with_a_second_seats_key_it_could(self):
        second = self.stand_in_for("h2", self.keys("h2"))
        wait_until("the gateway takes it for h2", lambda: second.links)
        self.assertEqual(self.total(), self.WRONG)
