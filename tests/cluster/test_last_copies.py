"""With no --force, no command gives up the last copy of an acknowledged input."""
import json
import shutil

from harness import ClusterTest, fresh_key, request, wait_until
from links import Etcd

PAYMENT = '{"from":1,"to":2,"amount":1}'


class LastCopies(ClusterTest):
    def setUp(self):
        self.start(hosts=3, gateways=2, archivers=0)
        self.url = self.cluster.deploy("shop", "payments", "--gateway=g1")
        self.assertEqual(self.pay(), 1)

    def pay(self):
        return self.cluster.insist("shop", "POST", "/transfer", PAYMENT, fresh_key()).json["seq"]

    def test_a_second_seat_is_revoked_only_by_force(self):
        self.cluster.await_whole()
        self.cluster.run("revoke", "h1")
        self.assertRefused(self.cluster.run("revoke", "h2", check=False), "shop", "--force")
        self.cluster.run("revoke", "h2", "--force")

    def test_the_only_controller_that_is_up_is_not_revoked(self):
        cluster = self.cluster
        cluster.up(controllers=2)
        cluster.kill("c2")
        wait_until("it is missed", lambda: any(node["state"] == "down" for node in cluster.status()["controllers"]))
        self.assertRefused(cluster.run("revoke", "c1", check=False), "only controller")

    def test_a_gateway_with_the_only_log_keeps_its_guest(self):
        cluster = self.cluster
        cluster.kill("h3")
        headers = fresh_key() | {"Prefer": "respond-async"}
        wait_until("it is saved", lambda: request("POST", self.url + "/transfer", PAYMENT, headers).status == 202)
        folders = [cluster.data_dir(host) for host in ("h1", "h2")]
        cluster.kill("h1", "h2")
        for folder in folders:
            shutil.rmtree(folder)
        wait_until("all are down", lambda: all(seat["state"] == "down" for seat in cluster.guest("shop")["replicas"]))
        for command in (["move", "shop", "g2"], ["revoke", "g1"]):
            self.assertRefused(cluster.run(*command, check=False), "only copy")
        cluster.up()
        self.assertEqual(self.pay(), 3)

    def test_a_quarantined_guests_host_is_not_empty(self):
        cluster = self.cluster
        places = json.loads((cluster.folder / "layout.json").read_text())["places"]
        port = next(place["port"] for place in places if place["role"] == "etcd")
        cluster.kill("c1")
        Etcd(port, cluster.folder / "credentials/nodes/c1").write("/tercet/state/routes/guests/shop", "damaged")
        cluster.up()
        for command in (["drain", "h1", "--wait=1s"], ["revoke", "h1"], ["forget", "h1"]):
            self.assertRefused(cluster.run(*command, check=False), "tercet rebuild shop")

    def test_a_host_that_keeps_a_replica_is_not_empty(self):
        cluster, etcd = self.cluster, self.cluster.folder / "etcd"
        cluster.run("stop", "shop", "--yes")
        cluster.down()
        copy = shutil.copytree(etcd, cluster.folder / "old-etcd")
        cluster.up()
        cluster.deploy("shop")
        self.pay()
        cluster.down()
        shutil.rmtree(etcd)
        copy.rename(etcd)
        cluster.up()
        wait_until("they are kept", lambda: all(host["kept"] for host in cluster.status()["hosts"]))
        for command in ("drain", "revoke"):
            self.assertRefused(cluster.run(command, "h1", check=False), "last copy")
