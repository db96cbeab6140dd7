"""Hosts come back with their disks intact, old, damaged or empty.

There are only three hosts, so the one that returns cannot be replaced: it must catch up.
"""

import json
import pathlib
import random
import resource
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import faults
import host_files
from harness import ClusterTest, fresh_key, request, tercet, wait_until
from marks import on_disk

TRANSFER = {"from": 0, "to": 1, "amount": 7}


@on_disk
class UnderLoad(ClusterTest):
    def setUp(self):
        self.start(hosts=3, gateways=2)
        self.start_load(["h1,h2,h3"], "--gateway=g1", rate=300)

    def test_each_host_in_turn_comes_back_wiped(self):
        faults.await_checkpoint(self.cluster, "h1")
        for host in ("h1", "h2", "h3"):
            with faults.wiped(self.cluster, host):
                pass
            self.load.await_replies()
            self.cluster.await_whole()
        self.verify()

    def test_a_host_comes_back_with_an_old_disk(self):
        backup = faults.back_up(self.cluster, "h1")
        faults.await_checkpoint(self.cluster, "h1")
        with faults.restored(self.cluster, "h1", backup):
            pass
        self.verify()

    def test_a_host_comes_back_with_a_damaged_log_and_snapshot(self):
        faults.await_checkpoint(self.cluster, "h1")
        with faults.damaged(self.cluster, "h1", random.Random()):
            pass
        self.verify()

    def test_every_process_is_killed_at_once_and_one_disk_is_old(self):
        backup = faults.back_up(self.cluster, "h3")
        faults.await_checkpoint(self.cluster, "h1")
        others = [node for node in [*self.cluster.nodes, "e1"] if node != "h3"]
        self.cluster.kill(*others)
        with faults.restored(self.cluster, "h3", backup):
            pass
        self.verify()


@on_disk
class OneRequestAtATime(ClusterTest):
    def setUp(self):
        self.start(hosts=3)
        self.url = self.cluster.deploy("shop")

    def await_state(self, state):
        return wait_until(f"the guest is {state}", lambda: (
            guest := self.cluster.guest("shop"))["state"] == state and guest["reason"] and guest)

    def save(self, key):
        reply = self.cluster.insist("shop", "POST", "/transfer", TRANSFER,
                                    key | {"Prefer": "respond-async"})
        self.assertEqual(reply.status, 202)

    def balance(self):
        return self.cluster.insist("shop", "GET", "/balance/1").json["balance"]

    def test_with_no_host_to_take_a_replica_inputs_are_saved_but_not_delivered(self):
        key = fresh_key()
        with faults.killed(self.cluster, "h1"):
            self.assertIn("h1", self.await_state("paused")["reason"])
            self.save(key)
            with self.assertRaises(TimeoutError):
                request("POST", self.url + "/transfer", TRANSFER, key, timeout=1)
        self.assertEqual(self.cluster.insist("shop", "POST", "/transfer", TRANSFER, key).json,
                         {"seq": 1, "from_balance": 999_993, "to_balance": 1_000_007})

    def test_two_seats_that_lack_a_saved_input_cannot_recover_without_the_third(self):
        backup = faults.back_up(self.cluster, "h2")
        self.cluster.kill("h3")
        self.save(fresh_key())
        self.cluster.kill("g1")
        with faults.paused(self.cluster, "h1"):
            with faults.restored(self.cluster, "h2", backup):
                pass
            self.await_state("recovering")
            self.assertProblem(request("GET", self.url + "/balance/1"), 503)
        self.assertEqual(self.balance(), 1_000_007)

    def test_only_an_operator_can_make_a_guest_go_on_from_one_seat(self):
        with faults.paused(self.cluster, "h3"):
            self.save(fresh_key())
            self.cluster.kill("g1")
            with faults.wiped(self.cluster, "h2"):
                pass
            self.await_state("recovering")
            self.assertProblem(request("GET", self.url + "/balance/1"), 503)
            self.assertRefused(self.cluster.run("recover", "shop", check=False), "--force")
            self.cluster.run("recover", "shop", "--force")
            self.await_state("paused")
        self.cluster.await_whole()
        self.assertEqual(self.balance(), 1_000_007)

    def test_hosts_keep_their_replicas_when_etcd_comes_back_empty(self):
        self.save(fresh_key())
        self.cluster.down()
        etcd, aside = self.cluster.folder / "etcd", self.cluster.folder / "etcd-aside"
        etcd.rename(aside)
        self.assertRefused(tercet("up", "--dir", self.cluster.folder, "--detach", check=False),
                           "etcd has lost its data")
        shutil.rmtree(etcd)
        aside.rename(etcd)
        self.cluster.up()
        self.assertEqual(self.balance(), 1_000_007)


@on_disk
class Rot(ClusterTest):
    """Files rot under hosts that go on running."""

    def setUp(self):
        self.start(hosts=4)
        self.cluster.deploy("shop", "payments", "--env=STATE_MIB=2", "--on=h1,h2,h3")
        self.cluster.insist("shop", "POST", "/transfer", TRANSFER)
        for host in ("h1", "h2", "h3"):
            wait_until(f"{host} has a snapshot of the filling", lambda host=host: any(
                self.filling(path) for path in self.cluster.data_dir(host).glob("snapshot-*")))

    @staticmethod
    def filling(path):
        """Where the pages of random bytes are, which the guest never changes."""
        contents = host_files.plain_snapshot(path)
        is_stored = b"TercetSn" in contents[:2 * 4096]
        return [at for at in range(2 * 4096, len(contents), 4096)
                if is_stored and len(set(contents[at:at + 4096])) == 256]

    @staticmethod
    def rot(path, offset):
        with path.open("r+b") as file:
            file.seek(offset)
            before = file.read(16)
            file.seek(offset)
            file.write(bytes(byte ^ 0xff for byte in before))
        return lambda: not path.exists() or path.read_bytes()[offset:offset + 16] == before

    def rot_snapshot(self, host):
        [path] = self.cluster.data_dir(host).glob("snapshot-*")
        pages = self.filling(path)
        return self.rot(path, pages[len(pages) // 2])

    def assert_nothing_is_lost(self):
        self.assertEqual(self.cluster.insist("shop", "GET", "/balance/1").json["balance"], 1_000_007)

    def test_suppliers_that_meet_rot_mend_it_from_their_replicas(self):
        self.rot_snapshot("h2")
        self.rot_snapshot("h3")
        self.cluster.kill("h1")
        wait_until("h4 has the seat", lambda: "h4" in self.cluster.seats("shop"))
        self.assert_nothing_is_lost()

    def test_with_no_gateway_changed_pages_are_mended_from_the_other_seats(self):
        folder = self.cluster.data_dir("h2")
        places = json.loads((self.cluster.folder / "layout.json").read_text())["places"]
        ports = [f":{place['port']}".encode() for place in places if place["role"] == "host"]
        wait_until("h2 knows where h3 is", lambda: ports[2] in host_files.plain_log(folder))
        export = f"{self.cluster.nodes['h2']['admin_url']}/v1/hosted/{self.cluster.guest('shop')['id']}/export"
        self.cluster.insist("shop", "POST", "/transfer", TRANSFER)
        self.cluster.kill(*(node for node in self.cluster.nodes if node.startswith("g")))

        [path] = folder.glob("snapshot-*")
        with faults.paused(self.cluster, "h2"):
            for offset in range(2 * 4096, path.stat().st_size, 4096):
                self.rot(path, offset)
        wait_until("h2 can restore its snapshot", lambda: request(
            "POST", export, "{}", token=self.cluster.token).status == 200, 60)

    def test_every_kind_of_file_is_mended_unasked_and_then_outlasts_a_restart(self):
        mended = []
        for host in ("h1", "h2", "h3"):
            folder = self.cluster.data_dir(host)
            mended += [self.rot_snapshot(host), self.rot(min(folder.glob("log-*")), 60),
                       self.rot(min(host_files.modules(folder)), 60)]
        wait_until("all is mended", lambda: all(is_mended() for is_mended in mended), 60)
        self.assertGreaterEqual(self.cluster.metrics("h1")["tercet_host_damage_found_total"], 2)
        self.cluster.kill(*self.cluster.nodes)
        self.cluster.up()
        self.assert_nothing_is_lost()


class ShortOfMemory(ClusterTest):
    def test_hosts_that_cannot_restore_for_a_while_serve_again_by_themselves(self):
        hosts = ("h1", "h2", "h3")
        cluster = self.start(hosts=3)
        cluster.deploy("shop")
        cluster.insist("shop", "POST", "/transfer", TRANSFER)
        cluster.run("backup", "shop", cluster.folder / "shop.backup")

        def log(host):
            return (cluster.folder / f"logs/{host}.log").read_text()

        def limit_address_space(host, more):
            pages = int(pathlib.Path(f"/proc/{cluster.pid(host)}/statm").read_text().split()[0])
            hard = resource.prlimit(cluster.pid(host), resource.RLIMIT_AS)[1]
            soft = pages * resource.getpagesize() + more if more else hard
            resource.prlimit(cluster.pid(host), resource.RLIMIT_AS, (soft, hard))

        # They restore nothing until etcd answers.
        with ThreadPoolExecutor() as background:
            with faults.paused(cluster, "e1"):
                cluster.kill(*hosts)
                started = background.submit(cluster.up)
                for host in hosts:
                    wait_until(f"{host} has started", lambda host=host: log(host).count("started") == 2)
                    limit_address_space(host, 200 << 20)
            started.result()
        for host in hosts:
            wait_until(f"{host} is short", lambda host=host: "address space" in log(host))
        # Until the gateway has heard from each that it has no snapshot to supply.
        time.sleep(3)
        for host in hosts:
            limit_address_space(host, 0)
        self.assertEqual(cluster.insist("shop", "GET", "/balance/1").json["balance"], 1_000_007)


@on_disk
class FullDisk(ClusterTest):
    def test_a_host_with_no_room_for_a_snapshot_exits_and_nothing_has_diverged(self):
        cluster = self.start(hosts=4)
        # The log's segments fit, and the snapshot does not.
        resource.prlimit(cluster.pid("h1"), resource.RLIMIT_FSIZE, (12 << 20, 12 << 20))
        cluster.deploy("shop", "payments", "--env=STATE_MIB=16", "--on=h1,h2,h3")
        wait_until("it has failed", lambda: "h4" in cluster.seats("shop")
                   or cluster.guest("shop")["divergences"])
        self.assertEqual(cluster.guest("shop")["divergences"], 0)
        cluster.await_exit("h1")
        self.assertIn("the disk failed", (cluster.folder / "logs/h1.log").read_text())
        self.assertEqual(cluster.insist("shop", "POST", "/transfer", TRANSFER).status, 200)


class LargeCore(ClusterTest):
    def test_a_guest_with_more_untaken_input_than_fits_one_message_is_rebuilt(self):
        cluster = self.start(hosts=3)
        url = cluster.deploy("hoarder", "spinner", "--mips=1")
        # While nothing is delivered, nobody can know that the guest will not take it.
        cluster.kill("h1")
        for _ in range(66):
            headers = {**fresh_key(), "Prefer": "respond-async"}
            wait_until("it is saved",
                       lambda: request("POST", url, bytes(1 << 20), headers).status == 202)
        cluster.up()

        def supplied():
            cluster.check_no_crash()
            return sum(cluster.metrics(host)["tercet_host_snapshot_bytes_supplied_total"]
                       for host in ("h2", "h3"))

        # The first checkpoints hold only some of it.
        def is_rebuilt_from_a_snapshot_of_it_all():
            before = supplied()
            with faults.wiped(cluster, "h1"):
                pass
            wait_until("h1 has a snapshot", lambda: cluster.check_no_crash() or list(
                cluster.data_dir("h1").glob("snapshot-*")))
            cluster.await_whole()
            return supplied() - before > 64 << 20

        wait_until("the largest core has been sent", is_rebuilt_from_a_snapshot_of_it_all)
