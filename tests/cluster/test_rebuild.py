"""etcd is lost for good, and `tercet rebuild` brings the guests back from the hosts' disks."""

import json
import pathlib
import shutil
import signal
import subprocess
import time

import faults
import host_files
from harness import BUILD, TERCET, ClusterTest, fresh_key, request, wait_until, wasm

TRANSFER = {"from": 0, "to": 1, "amount": 7}


class RebuildTest(ClusterTest):
    def lose_etcd(self):
        """Under whatever nodes still run."""
        if "e1" not in self.cluster.ended:
            self.cluster.kill("e1")
        shutil.rmtree(self.cluster.folder / "etcd")
        (self.cluster.folder / "etcd").mkdir(mode=0o700)

    def rebuild(self, *flags, succeeds=True):
        """Returns what it says of each guest, by name."""
        done = self.cluster.run("rebuild", "--dir", self.cluster.folder, "--json", *flags,
                                check=False)
        self.assertEqual(done.returncode == 0, succeeds, done.stdout + done.stderr)
        return {guest["name"]: guest for guest in json.loads(done.stdout)["guests"]}


class UnderLoad(RebuildTest):
    def test_no_acknowledged_payment_is_lost_with_etcd_and_a_host(self):
        cluster = self.start(hosts=8, gateways=2)
        load = self.start_load(["h1,h2,h3", "h1,h4,h5", "h2,h4,h6"])
        # A former seat that misses its tombstone, and then comes back.
        cluster.kill("h3")
        wait_until("it is replaced", lambda: "h3" not in cluster.seats("load-1"))
        cluster.await_whole()
        self.lose_etcd()
        load.await_replies()

        # This gateway sleeps through the rebuild, and wakes with its guests' old epochs.
        cluster.send(signal.SIGSTOP, "g1")
        cluster.kill("h4")
        shutil.rmtree(cluster.data_dir("h4"))
        rebuilt = self.rebuild("--lost", "h4")
        self.assertEqual({name: guest["outcome"] for name, guest in rebuilt.items()},
                         dict.fromkeys(load.guests, "rebuilt"))
        self.assertNotIn("h3", rebuilt["load-1"]["seats"])
        load.await_replies(["g2"])
        cluster.send(signal.SIGCONT, "g1")
        self.assertEqual(self.rebuild(), {})
        self.verify()


class HalfwayThroughAnUpgrade(RebuildTest):
    def test_hosts_of_the_last_release_are_not_shut_out(self):
        old = BUILD / "last-release"
        cluster = self.start(nodes_build=old, hosts=3, gateways=1)
        cluster.deploy("shop")
        self.assertEqual(cluster.insist("shop", "POST", "/transfer", TRANSFER).status, 200)
        before = cluster.status()["format"]
        commands = {node: pathlib.Path(f"/proc/{cluster.pid(node)}/cmdline").read_text().split("\0")[1:-1]
                    for node in cluster.nodes}
        etcd = pathlib.Path(f"/proc/{cluster.pid('e1')}/cmdline").read_text().split("\0")[:-1]
        cluster.kill(*cluster.nodes)
        self.lose_etcd()

        def start(*command):
            process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            self.addCleanup(process.wait)
            self.addCleanup(process.kill)
            return process

        start(*etcd)
        for node in ("c1", "g1"):
            start(TERCET, *commands[node])
        for node in cluster.ids("a"):
            start(old / "tercet", *commands[node])
        wait_until("it has a leader", lambda: cluster.run("status", check=False).returncode == 0)
        time.sleep(3)  # The leader looks at the formats once a second.
        rebuild = start(TERCET, "rebuild", "--cluster", cluster.file, "--hosts=3", "--wait=0s")
        hosts = {}

        def is_rebuilt():
            for host in cluster.ids("h"):  # As a service manager would.
                if host not in hosts or hosts[host].poll() is not None:
                    hosts[host] = start(old / "tercet", *commands[host])
            return rebuild.poll() is not None
        wait_until("the rebuild ends", is_rebuilt)
        self.assertEqual(rebuild.returncode, 0)
        self.assertEqual(cluster.insist("shop", "GET", "/total").json["seq"], 2)
        wait_until("it has its old format", lambda: cluster.status()["format"] == before)


class OfShards(RebuildTest):
    def test_all_come_back_though_they_share_a_host_name(self):
        cluster = self.start(hosts=12)
        cluster.run("deploy", "shop", wasm("payments"), "--shards=2", "--shard-by=Merchant", "--host-name=pay.example")
        for name in "shop.0", "shop.1":
            self.assertEqual(cluster.insist(name, "POST", "/transfer", TRANSFER).status, 200)
            for host in cluster.seats(name):
                wait_until("its disk has the module", lambda host=host: list(cluster.data_dir(host).glob("module-*")))
        self.lose_etcd()
        self.assertEqual(set(self.rebuild()), {"shop.0", "shop.1"})
        self.assertEqual({guest["host_name"] for guest in cluster.status()["guests"]}, {"pay.example"})
        self.assertEqual(cluster.insist("shop", "POST", "/transfer", TRANSFER, fresh_key() | {"Merchant": "a"}).json["to_balance"], 1_000_014)


class OfNamesakes(RebuildTest):
    def test_the_one_that_was_stopped_behind_its_hosts_backs_never_takes_the_name(self):
        cluster = self.start(hosts=6, gateways=1)
        cluster.deploy("shop", "payments", "--on", "h1,h2,h3")
        self.assertEqual(cluster.insist("shop", "GET", "/total").status, 200)
        wait_until("the disks have the module", lambda: list(cluster.data_dir("h1").glob("module-*")))
        cluster.kill("h1", "h2", "h3")
        cluster.run("stop", "shop", "--yes")
        cluster.deploy("shop", "payments", "--on", "h4,h5,h6")
        self.assertEqual(cluster.insist("shop", "POST", "/transfer", TRANSFER).status, 200)
        wait_until("the disks have the module", lambda: list(cluster.data_dir("h4").glob("module-*")))
        cluster.kill("h4", "h5", "h6")
        self.lose_etcd()
        self.assertIn("it was stopped",
                      self.rebuild("--lost=h4,h5,h6", succeeds=False)["shop"]["reason"])
        self.rebuild(succeeds=False)
        self.assertEqual(cluster.insist("shop", "POST", "/transfer", TRANSFER).json["to_balance"],
                         1_000_014)


class AtRest(RebuildTest):
    def setUp(self):
        self.start(hosts=5, gateways=1)
        self.cluster.deploy("shop", "payments", "--on", "h1,h2,h3", "--tenant=ann")
        self.paid = 0
        self.pay()
        faults.await_checkpoint(self.cluster, "h1")
        self.pay()
        self.guest = self.cluster.guest("shop")["id"]
        wait_until("the disks have the module", lambda: all(map(self.modules, ("h1", "h2", "h3"))))

    def pay(self):
        self.paid += TRANSFER["amount"]
        reply = self.cluster.insist("shop", "POST", "/transfer", TRANSFER)
        self.assertEqual((reply.status, reply.json["to_balance"]), (200, 1_000_000 + self.paid))

    def switch_off_and_lose_etcd(self):
        self.cluster.down()
        self.cluster.ended.add("e1")
        self.lose_etcd()

    def assertUnlisted(self, path):
        reply = request("GET", self.cluster.nodes["g1"]["url"] + path)
        self.assertProblem(reply, 503)
        self.assertIn("await a rebuild", reply.json["detail"])
        self.assertIn("Retry-After", reply.headers)

    def modules(self, host):
        return host_files.modules(self.cluster.data_dir(host))

    def test_it_survives_an_interruption_a_damaged_module_and_a_second_loss_after_an_upgrade(self):
        self.switch_off_and_lose_etcd()
        self.modules("h3")[0].write_bytes(b"rot")
        self.assertEqual(self.rebuild("--dry-run")["shop"]["outcome"], "pending")
        self.assertEqual(self.cluster.status()["guests"], [])

        with subprocess.Popen([TERCET, "rebuild", "--cluster", self.cluster.file, "--wait=0"],
                              stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as command:
            self.cluster.kill("c1")
            command.kill()
        self.rebuild()
        self.pay()
        # A new seat gets the module from the others.
        self.cluster.run("drain", "h1")
        self.cluster.await_whole()
        self.pay()
        wait_until("the leaver has dropped its module", lambda: not self.modules("h1"))
        # An empty custom section makes it another module.
        successor = self.cluster.folder / "successor.wasm"
        successor.write_bytes(pathlib.Path(wasm("payments")).read_bytes() + b"\0\1\0")
        self.cluster.run("upgrade", "shop", successor, "--rate-limit=77")
        self.pay()

        self.switch_off_and_lose_etcd()
        said = self.cluster.run("rebuild", "--dir", self.cluster.folder).stdout
        self.assertIn("with every acknowledged input", said)
        self.assertIn("`tercet token` for ann", said)
        self.pay()
        wait_until("it knows its revision", lambda: self.cluster.guest("shop")["revision"] == 1)
        self.cluster.deploy("later", "probe")
        self.assertGreater(self.cluster.guest("later")["id"], self.guest)

    def test_a_drain_does_not_take_the_loss_for_an_empty_host(self):
        def state():
            return next(host["state"] for host in self.cluster.status()["hosts"]
                        if host["id"] == "h1")

        for spare in set(self.cluster.ids("h")) - set(self.cluster.seats("shop")):
            self.cluster.run("drain", spare)
        with subprocess.Popen([TERCET, "drain", "h1", "--cluster", self.cluster.file], text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as command:
            wait_until("it drains", lambda: state() == "draining")
            command.send_signal(signal.SIGSTOP)
            try:
                self.switch_off_and_lose_etcd()
                self.rebuild("--dry-run")
            finally:
                command.send_signal(signal.SIGCONT)
            said = command.communicate()[0]
        self.assertNotIn("can be stopped", said)
        self.assertNotEqual(command.returncode, 0, said)

    def test_a_restore_that_meets_a_dry_run_waits_for_it(self):
        backup = self.cluster.folder / "shop.backup"
        self.cluster.run("backup", "shop", backup)
        self.cluster.run("rebuild", "--dry-run", "--wait=0")
        self.cluster.run("restore", "copy", backup)

    def test_a_guest_that_was_stopped_behind_two_backs_is_refused(self):
        self.cluster.kill("h1", "h2")
        self.cluster.run("stop", "shop", "--yes")
        wait_until("h3 has deleted it", lambda: not self.modules("h3"))
        self.switch_off_and_lose_etcd()
        refused = self.rebuild(succeeds=False)["shop"]
        self.assertEqual(refused["outcome"], "refused")
        self.assertIn("it was stopped", refused["reason"])
        self.assertUnlisted("/g/shop/total")  # It may yet be rebuilt by force.
        wait_until("it is discarded", lambda: self.cluster.run(
            "discard", self.guest, "--force", check=False).returncode == 0)
        wait_until("nothing is left", lambda: not self.modules("h1") + self.modules("h2"))
        self.assertEqual(self.rebuild(), {})
        self.assertProblem(self.cluster.insist("shop", "GET", "/total"), 404)

    def test_a_repeat_is_told_to_wait_and_not_that_its_guest_is_gone(self):
        key = fresh_key()
        first = self.cluster.insist("shop", "POST", "/transfer", TRANSFER, key)
        self.switch_off_and_lose_etcd()
        self.rebuild("--dry-run")
        self.assertUnlisted("/g/shop/transfer")
        self.assertUnlisted("/transfer")  # As by a host name of its own.
        self.assertEqual(request("GET", self.cluster.nodes["g1"]["url"] + "/health").status, 200)
        self.rebuild()
        self.assertEqual(self.cluster.insist("shop", "POST", "/transfer", TRANSFER, key).body,
                         first.body)
        self.assertProblem(self.cluster.insist("other", "GET", "/"), 404)

    def test_one_disk_of_three_takes_force(self):
        self.switch_off_and_lose_etcd()
        refused = self.rebuild("--lost=h1,h2", succeeds=False)["shop"]
        self.assertIn("acknowledged inputs may be missing", refused["reason"])
        self.assertIn(f"`tercet rebuild --force {self.guest}`", refused["reason"])
        self.assertTrue(self.rebuild("--lost=h1,h2", f"--force={self.guest}")["shop"]["forced"])
        self.assertEqual(self.cluster.insist("shop", "GET", "/total").status, 200)
