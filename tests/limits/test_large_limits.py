"""The limits that take gigabytes or minutes to reach. README.md lists them all."""

import concurrent.futures
import resource
import time

import modules
from harness import PATIENCE, Outside, request, tercet, wait_until, wasm
from limits import MIB, LimitTest, get

MAX_STATE = 700 * MIB
# Beside the copies of a state. A module of 64 MiB is there several times, as JSON and unpacked.
SLACK_MIB = 512


class Backups(LimitTest):
    def start_neighbours(self):
        """One on each of h1, h2 and h3, under load."""
        self.start_load(["h1,h4,h5", "h2,h4,h6", "h3,h5,h6"])

    def check_neighbours(self):
        self.verify(max_pause="2s")
        rebuilds = {name: self.cluster.guest(name)["rebuilds"] for name in self.load.guests}
        self.assertEqual(rebuilds, dict.fromkeys(self.load.guests, 0))

    def check_memory(self):
        """A host has had the state twice at most, and a controller once."""
        peaks = {node: self.cluster.peak_mib(node) for node in ("h1", "h2", "h3", *self.cluster.ids("c"))}
        print(f"\n  The most memory, in MiB: {peaks}")
        for node, peak in peaks.items():
            copies = 2 if node.startswith("h") else 1
            self.assertLess(peak, copies * MAX_STATE // MIB + SLACK_MIB, node)

    def test_a_state_of_700_mib_and_the_largest_module_are_restored_and_no_neighbour_loses_a_seat(self):
        self.start(hosts=9)
        self.cluster.run("deploy", "shop", self.write_module(64 * MIB), "--on=h1,h2,h3",
                         "--memory-mib=512", "--data-mib=192")
        self.hoard("shop", "memory")
        self.hoard("shop", "data")
        self.start_neighbours()
        path, check = self.back_up("shop")
        self.assertAlmostEqual(path.stat().st_size, MAX_STATE + 64 * MIB, delta=2 * MIB)
        self.check_neighbours()
        self.check_memory()

        self.start_afresh(hosts=9)
        self.start_neighbours()
        self.cluster.run("restore", "shop", path, "--on=h1,h2,h3")
        check("shop")
        self.check_neighbours()
        self.check_memory()

    def test_a_guest_of_gigabytes_is_stopped_and_restored_and_no_neighbour_loses_a_seat(self):
        self.start(hosts=9).deploy("shop", "hoarder", "--on=h1,h2,h3", "--memory-mib=2048", "--env=DULL=1")
        self.hoard("shop", "memory")
        self.start_neighbours()
        path, check = self.back_up("shop")
        self.cluster.run("stop", "shop", "--yes")
        self.cluster.run("restore", "shop", path, "--on=h1,h2,h3")
        check("shop")
        self.check_neighbours()

    def test_a_tenant_backs_up_and_restores_a_gibibyte_of_files_that_do_not_compress(self):
        file = self.start(hosts=4).folder / "ann.json"
        self.cluster.run("token", "ann", "--out", file, "--max-guest-data-mib=1024")
        tercet("deploy", "shop", wasm("hoarder"), "--data-mib=1024", "--cluster", file)
        self.assertEqual(self.hoard("shop", "data"), 1024)
        before, path = self.ask("shop", "/sum"), self.cluster.folder / "shop.backup"
        tercet("stop", "shop", "--yes", "--backup", path, "--cluster", file)
        self.assertGreater(path.stat().st_size, 1024 * MIB)
        tercet("restore", "shop", path, "--cluster", file)
        self.assertEqual(self.ask("shop", "/sum"), before)

    def test_a_tenant_backs_up_and_restores_a_guest_that_has_filled_the_default_limits(self):
        def as_tenant(*arguments):
            file = self.cluster.folder / "ann.json"
            self.cluster.run("token", "ann", "--out", file)
            tercet(*arguments, "--cluster", file)
        self.start(hosts=3)
        as_tenant("deploy", "shop", wasm("hoarder"))
        self.hoard("shop", "memory")
        self.assertEqual(self.hoard("shop", "data"), 128)
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda _: self.cluster.insist("shop", "POST", "/noise/100000").status, range(3200)))
        path, check = self.back_up("shop")
        as_tenant("backup", "shop", path)
        self.assertGreater(path.stat().st_size, (120 + 128 + 290) * MIB)
        self.start_afresh(hosts=3)
        as_tenant("restore", "shop", path)
        check("shop")


class OfOneGuest(LimitTest):
    def test_the_most_memory_and_files_outlast_a_host_and_a_backup(self):
        self.start(hosts=4).deploy("huge", "hoarder", "--memory-mib=4096", "--data-mib=1024", "--env=DULL=1")
        self.hoard("huge", "memory")
        self.assertEqual(self.ask("huge", "/pages"), 65536)
        self.assertEqual(self.hoard("huge", "data"), 1024)
        self.assertEqual(self.ask("huge", "/files"), 256 * 1024 - 2)
        before, lost = self.ask("huge", "/sum"), self.cluster.seats("huge")[0]
        self.cluster.kill(lost)
        wait_until("it is replaced", lambda: lost not in self.cluster.seats("huge"), 5 * PATIENCE)
        self.assertEqual(self.ask("huge", "/sum"), before)
        path, check = self.back_up("huge")
        self.start_afresh(hosts=3).run("restore", "huge", path)
        check("huge")

    def test_the_costliest_modules_are_loaded(self):
        self.start(hosts=3)
        for make, limit, words in ((modules.with_translated_code, 512 * MIB, "limit of 512"),
                                   (modules.with_listed_values, 200_000_000, "limit of 200000000")):
            self.assertRuns(make(limit - 10_000))
            self.assertRefused(self.deploy_bytes(make(limit + 10_000)), words)

    def test_the_replies_to_300000_keys_are_remembered_and_restored(self):
        url = self.start(hosts=3).deploy("shop", "hoarder", "--rate-limit=100000") + "/noise/8"
        first = request("GET", url, headers={"Idempotency-Key": "first"})
        clients = self.connect(url, 30)
        readers = [self.enterContext(client.makefile("rb")) for client in clients]
        keys = [f"key-{number}" for number in range(300_000 - 1)]
        while keys:
            batches = [[keys.pop() for _ in range(min(100, len(keys)))] for _ in clients]
            for client, batch in zip(clients, batches):
                client.sendall(b"".join(get(url, key) for key in batch))
            for reader, batch in zip(readers, batches):
                for _ in batch:
                    self.assertIn(b" 200 ", reader.readline())
                    list(iter(reader.readline, b"\r\n"))
                    reader.read(8)
        path = self.cluster.folder / "shop.backup"
        self.cluster.run("backup", "shop", path)
        self.start_afresh(hosts=3).run("restore", "shop", path)
        again = self.cluster.insist("shop", "GET", "/noise/8", headers={"Idempotency-Key": "first"})
        self.assertEqual((again.body, again.headers["Idempotent-Replayed"]), (first.body, "true"))

    def test_calls_may_take_nearly_a_minute(self):
        with Outside(lambda *_: time.sleep(55)) as partner:
            self.start(hosts=3).deploy("caller", "hoarder", "--allow-call", partner.origin, "--open-calls=1024")
            self.assertEqual(self.ask("caller", "/calls/0", partner.origin + "/"), 1024)
            wait_until("all have their results", lambda: self.ask("caller", "/results") == 1024, 2 * PATIENCE)

    def test_a_gateway_serves_as_many_connections_as_it_may_have(self):
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        count = min(20_000, max(most - 4000, most // 2))
        print(f"\n  {count} connections, since a process may have {most} open files")
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        url = self.start(hosts=3, gateways=1).deploy("shop", "hoarder")
        clients = self.connect(url, count)
        for first in range(0, len(clients), 100):
            for client in clients[first:first + 100]:
                client.sendall(get(url + "/arguments"))
            for client in clients[first:first + 100]:
                self.assertIn(b" 200 ", client.recv(1000))


class OfACluster(LimitTest):
    def test_more_modules_than_etcd_could_hold_are_deployed_and_rebuilt(self):
        self.start(hosts=21)
        for seed in range(33):
            self.cluster.run("deploy", f"shop{seed}", self.write_module(64 * MIB, seed), "--tenant", "zoe")
        self.lose_etcd_and_rebuild()
        for guest in self.cluster.status()["guests"]:
            self.assertEqual(self.ask(guest["name"], "/arguments"), 1)

    def test_a_tenant_runs_the_100_guests_of_its_first_quota(self):
        file = self.start(hosts=33).folder / "ann.json"
        self.cluster.run("token", "ann", "--out", file)

        def deploy(number, check=True):
            return tercet("deploy", f"shop{number}", wasm("hoarder"), "--cluster", file, check=check)
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            list(pool.map(deploy, range(100)))
        self.assertRefused(deploy(100, check=False), "--max-guests")
        for number in range(100):
            self.assertEqual(self.ask(f"shop{number}", "/arguments"), 1)
