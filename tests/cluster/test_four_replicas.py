"""A guest with `--replicas 4`."""

import json

import faults
from harness import ClusterTest, fresh_key, tercet, wait_until, wasm
from marks import quiet
from test_rolling_upgrade import LAST_RELEASE

TRANSFER = json.dumps({"from": 0, "to": 1, "amount": 5})


class FourReplicasTest(ClusterTest):
    def await_four(self, name="load-1"):
        """Returns the hosts of its four seats, once all of them vote."""
        def voters():
            guest = self.cluster.guest(name)
            hosts = [each["host"] for each in guest["replicas"]] + [guest["standby"]]
            states = [each["state"] for each in guest["replicas"]] + [guest["standby_state"]]
            is_whole = guest["seats"] == 4 and states == ["voting"] * 3 + ["ready"]
            return is_whole and not self.cluster.ended.intersection(hosts) and hosts
        return wait_until("four seats vote", voters)


class Settings(FourReplicasTest):
    SHARED = {"hosts": 9}

    def test_an_upgrade_gives_and_takes_the_fourth_with_no_restart(self):
        cluster, key = self.cluster, fresh_key()
        self.deploy("shop")
        cluster.insist("shop", "POST", "/transfer", TRANSFER, key)
        balance = cluster.insist("shop", "GET", "/balance/0").json["balance"]
        self.assertEqual(cluster.guest("shop")["seats"], 3)
        cluster.run("upgrade", "shop", "--replicas=4")
        self.assertIn(" ".join(self.await_four("shop")), cluster.run("status").stdout)
        cluster.run("upgrade", "shop", "--rate-limit=500")
        self.assertEqual(cluster.guest("shop")["seats"], 4)
        cluster.run("upgrade", "shop", "--replicas=3")
        wait_until("it has three", lambda: cluster.guest("shop")["standby_state"] == "unneeded")
        self.assertEqual(cluster.insist("shop", "GET", "/balance/0").json["balance"], balance)

    def test_a_manifest_asks_for_four_and_a_backup_keeps_that(self):
        cluster, folder = self.cluster, self.cluster.folder / "project"
        folder.mkdir()
        (folder / "tercet.toml").write_text(f'name = "till"\nmodule = "{wasm("payments")}"\nreplicas = 4\n')
        tercet("deploy", "--cluster", cluster.file, cwd=folder)
        self.await_four("till")
        cluster.run("stop", "till", "--yes", "--backup", folder / "till.backup")
        cluster.run("restore", "till", folder / "till.backup")
        self.addCleanup(cluster.run, "stop", "till", "--yes")
        self.await_four("till")

    def test_other_numbers_are_refused(self):
        for flags in (["--replicas=0"], ["--replicas=2"], ["--replicas=5"], ["--replicas=4", "--timing=none"]):
            self.assertRefused(self.cluster.run("deploy", "odd", wasm("probe"), *flags, check=False), "--replicas")

    def test_the_quota_counts_asked_for_and_implied_ones(self):
        file = self.cluster.folder / "ann.json"
        self.cluster.run("token", "ann", "--max-fourth-replicas=1", "--out", file)
        tercet("deploy", "first", wasm("probe"), "--replicas=4", "--cluster", file)
        self.addCleanup(self.cluster.run, "stop", "first", "--yes")
        for flag in ("--replicas=4", "--memory-mib=129"):
            done = tercet("deploy", "second", wasm("probe"), flag, "--cluster", file, check=False)
            self.assertRefused(done, "--max-fourth-replicas")


class Faults(FourReplicasTest):
    @quiet
    def test_a_killed_a_paused_and_a_wiped_host_pause_nothing(self):
        cluster = self.start(hosts=5, machines=5)
        self.start_load(["h1,h2,h3"], "--replicas=4")
        for fault in (faults.killed, faults.paused, faults.wiped):
            victim = self.await_four()[0]
            with fault(cluster, victim):
                wait_until("it is retired", lambda host=victim: host not in cluster.seats("load-1"))
                self.load.await_replies()
        self.await_four()
        self.assertEqual(cluster.guest("load-1")["longest_pause_ms"], 0)
        self.verify()

    def test_it_serves_without_one_seat_and_without_a_controller(self):
        cluster = self.start(hosts=4)
        self.start_load(["h1,h2,h3"], "--replicas=4")
        self.await_four()
        cluster.kill(*cluster.ids("c"))
        cluster.kill("h1")
        self.load.await_replies()
        self.verify()

    def test_an_old_disk_and_a_new_gateway_lose_nothing(self):
        cluster = self.start(hosts=4, gateways=2)
        self.start_load(["h1,h2,h3"], "--replicas=4")
        self.await_four()
        backup = faults.back_up(cluster, "h4")
        self.load.await_replies()
        cluster.kill(*cluster.ids("c"))
        cluster.kill("h1", "h2", "h3", *cluster.ids("g"))
        with faults.restored(cluster, "h4", backup):
            pass
        self.await_four()
        self.verify()

    def test_the_zone_with_two_seats_is_lost_with_the_gateway(self):
        cluster = self.start(hosts=6, machines=6, zones=3, gateways=2)
        self.start_load(["h1,h2,h3"], "--replicas=4")
        zone = cluster.nodes[self.await_four()[3]]["zone"]
        lost = [host for host in cluster.ids("h") if cluster.nodes[host]["zone"] == zone]
        cluster.kill(cluster.guest("load-1")["gateway"], *lost)
        self.await_four()
        self.verify()


class Rolling(FourReplicasTest):
    def test_it_has_four_seats_after_each_step_of_a_roll(self):
        cluster = self.start(nodes_build=LAST_RELEASE, hosts=5, machines=5, gateways=2, controllers=2)
        self.start_load(["h1,h2,h3"], "--memory-mib=256")
        for node in ("g1", "h1", "h2", "c1", "h3", "h4", "h5", "c2", "g2"):
            self.await_four()
            cluster.kill(node)
            cluster.up()
            self.load.await_replies(count=50)
            cluster.await_whole()
        self.await_four()
        self.verify()
