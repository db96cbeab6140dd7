"""Modules are kept on their guests' hosts, and never in etcd."""

import json

import modules
from harness import ClusterTest, wait_until, wasm
from links import Etcd

TRANSFER = '{"from":1,"to":2,"amount":3}'


class ModuleCopies(ClusterTest):
    def deploy_shop(self):
        self.module = modules.padded(wasm("payments").read_bytes(), 2 << 20, 1)
        path = self.cluster.folder / "own.wasm"
        path.write_bytes(self.module)
        self.cluster.run("deploy", "shop", path, "--on=h1,h2,h3")
        self.assertEqual(self.pay("shop"), 1)

    def pay(self, name):
        return self.cluster.insist(name, "POST", "/transfer", TRANSFER).json["seq"]

    def chunks_in_etcd(self):
        places = json.loads((self.cluster.folder / "layout.json").read_text())["places"]
        port = next(place["port"] for place in places if place["role"] == "etcd")
        return len(Etcd(port, self.cluster.folder / "credentials/nodes/c1").items("/tercet/chunks/"))

    def copy_on(self, host):
        return self.cluster.data_dir(host) / f"module-{self.cluster.guest('shop')['module']}"

    def replace_seat(self, host):
        self.cluster.kill(host)
        wait_until("another host has the seat", lambda: host not in self.cluster.seats("shop"))
        self.cluster.await_whole()

    def test_a_new_seat_gets_the_one_sound_copy_under_a_leader_that_never_had_it(self):
        cluster = self.start(hosts=4, controllers=2)
        self.deploy_shop()
        self.assertEqual(self.chunks_in_etcd(), 0)
        self.assertEqual({self.copy_on(host).read_bytes() for host in cluster.seats("shop")}, {self.module})

        self.copy_on("h2").write_bytes(self.module[:-1] + b"rot")
        cluster.kill(cluster.leader())
        self.replace_seat("h1")
        self.assertEqual(self.copy_on("h4").read_bytes(), self.module)
        self.assertEqual(self.pay("shop"), 2)

    def test_a_backup_passes_over_a_damaged_copy_and_is_restored_without_etcd_holding_it(self):
        cluster = self.start(hosts=6)
        self.deploy_shop()
        self.copy_on("h1").write_bytes(b"rot")
        cluster.run("backup", "shop", cluster.folder / "shop.backup")
        cluster.run("restore", "copy", cluster.folder / "shop.backup")
        self.assertEqual(self.chunks_in_etcd(), 0)
        self.assertEqual(self.pay("copy"), 2)
