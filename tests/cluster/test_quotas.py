"""A tenant chooses its limits within its quota, and sees its own use."""

import base64
import json
import time

from harness import ClusterTest, fresh_key, request, tercet, wait_until, wasm


class Quotas(ClusterTest):
    SHARED = {"hosts": 7, "gateways": 1}

    def admit(self, tenant, *quota):
        file = self.cluster.folder / f"{tenant}.json"
        self.cluster.run("token", tenant, "--out", file, *quota)
        return lambda *arguments, check=True: tercet(*arguments, "--cluster", file, check=check)

    def deploy_as(self, tenant, name, guest, *flags):
        self.addCleanup(self.cluster.run, "stop", name, "--yes", check=False)
        return json.loads(tenant("deploy", name, wasm(guest), *flags, "--json").stdout)["url"]

    def await_reserved(self, cores):
        wait_until(f"{cores} cores are reserved", lambda: cores == sum(
            self.cluster.metrics(host)["tercet_host_reserved_cores"] for host in self.cluster.ids("h")))

    def test_speed_and_memory_are_chosen_at_deploy_upgrade_and_restore(self):
        ann = self.admit("ann", "--max-mips=2500")
        url = self.deploy_as(ann, "fast", "payments", "--mips=1248", "--memory-mib=300")
        request("POST", url + "/transfer", {"from": 1, "to": 2, "amount": 7})
        self.await_reserved(4 * 1.5)  # With so much memory, it has a standby.
        self.assertRefused(ann("upgrade", "fast", "--mips=1665", check=False), "--max-guest-mips")
        ann("upgrade", "fast", "--mips=1664")
        self.await_reserved(4 * 2)

        backup = self.cluster.folder / "fast.backup"
        ann("backup", "fast", backup)
        self.assertRefused(ann("restore", "copy", backup, check=False), "3328 mips", "--max-mips")
        self.addCleanup(self.cluster.run, "stop", "copy", "--yes", check=False)
        self.assertRefused(ann("restore", "copy", backup, "--mips=416", "--memory-mib=1", check=False), "memory")
        ann("restore", "copy", backup, "--mips=416", "--memory-mib=400", "--data-mib=8")
        self.await_reserved(4 * 2.5)
        ann("upgrade", "copy")
        self.assertEqual(request("GET", self.cluster.guest("copy")["url"] + "/balance/2").json["balance"], 1000007)
        lines = {line["flag"]: line for line in json.loads(ann("quota", "--json").stdout)}
        self.assertEqual((lines["--max-mips"]["used"], lines["--max-mips"]["most"]), (2080, 2500))
        self.assertEqual(lines["--max-memory-mib"]["used"], 700)
        self.assertEqual(self.cluster.run("quota", "ann").stdout, ann("quota").stdout)
        self.assertRefused(ann("quota", "bob", check=False), "only its own")

    def test_a_restore_that_is_over_the_quota_is_refused_before_its_state_is_unpacked(self):
        self.admit("eve")
        token = json.loads((self.cluster.folder / "eve.json").read_text())["token"]
        url = self.cluster.nodes[self.cluster.leader()]["admin_url"] + "/v1/uploads/a"
        # Whoever unpacked this would say that it is damaged.
        self.assertEqual(request("PUT", url + ".0", b"no state", token=token).status, 204)
        module = base64.b64encode(wasm("payments").read_bytes()).decode()
        reply = request("POST", url + "/restore", {"name": "big", "memory_mib": 1600, "wasm": module},
                        token=token)
        self.assertProblem(reply, 403)
        self.assertIn("--max-guest-memory-mib", reply.json["detail"])

    def test_deployments_beyond_the_ration_are_told_to_wait(self):
        bob = self.admit("bob", "--max-deployments=1")
        self.deploy_as(bob, "once", "probe")
        token = json.loads((self.cluster.folder / "bob.json").read_text())["token"]
        url = self.cluster.nodes[self.cluster.leader()]["admin_url"] + "/v1/guests/once/upgrade"
        self.assertProblem(request("POST", url, {"env": []}, token=token), 429)

    def test_a_stopped_guests_name_looks_taken_to_others(self):
        cat, dan = self.admit("cat"), self.admit("dan")
        self.deploy_as(cat, "prized", "probe")
        taken = dan("deploy", "prized", wasm("probe"), check=False)
        cat("stop", "prized", "--yes")
        self.assertEqual(dan("deploy", "prized", wasm("probe"), check=False).stderr, taken.stderr)
        self.assertRefused(taken, "name is taken")

    def test_a_tenant_sees_its_statuses_rates_and_clock(self):
        eve = self.admit("eve")
        url = self.deploy_as(eve, "counted", "payments")
        self.assertEqual(request("GET", url + "/nowhere").status, 404)
        transfer = {"from": 1, "to": 2, "amount": 1, "work": 1_000_000}
        for _ in range(5):
            request("POST", url + "/transfer", transfer, fresh_key())

        def settled():
            usage = json.loads(eve("usage", "counted", "--json").stdout)
            return sum(second["answers"] for second in usage["seconds"]) == 6 and usage
        usage = wait_until("the last second has ended", settled)
        self.assertEqual(usage["answers"], [{"status": 200, "by_guest": True, "count": 5},
                                            {"status": 404, "by_guest": True, "count": 1}])
        self.assertAlmostEqual(sum(second["instructions"] for second in usage["seconds"]), 5e6, delta=5e5)
        self.assertIn("of 832 mips", eve("usage", "counted").stdout)
        self.assertRefused(self.admit("fay")("usage", "counted", check=False), "no guest named")

    def test_the_counts_are_the_clients_own_under_load_and_a_lost_host(self):
        load = self.start_load(["h1,h2,h3"])
        self.addCleanup(self.cluster.run, "stop", "load-1", "--yes")
        self.cluster.kill("h2")
        self.verify()
        counted = self.cluster.report("usage", load.guests[0])["answers"]
        replies = self.cluster.metrics("g1")['tercet_guest_replies_total{guest="load-1"}']
        requests = self.cluster.metrics("g1")['tercet_guest_requests_total{guest="load-1"}']
        self.assertGreaterEqual(sum(each["count"] for each in counted if each["by_guest"]), replies)
        self.assertEqual(sum(each["count"] for each in counted), requests)


class DeployingAgain(ClusterTest):
    def test_it_gives_other_hosts_and_no_more_backups(self):
        cluster = self.start(hosts=15)
        file, backup = cluster.folder / "eve.json", cluster.folder / "backup"
        cluster.run("token", "eve", "--out", file)
        places, backups = set(), 0
        began = time.monotonic()
        for _ in range(6):
            tercet("deploy", "eve", wasm("probe"), "--cluster", file)
            places.add(frozenset(cluster.seats("eve")))
            for _ in range(2):
                backups += tercet("backup", "eve", backup, "--cluster", file, check=False).returncode == 0
            tercet("stop", "eve", "--yes", "--cluster", file)
        self.assertGreaterEqual(len(places), 3)
        self.assertGreaterEqual(backups, 10)
        self.assertLessEqual(backups, 10 + (time.monotonic() - began) // 60)
        [quota] = cluster.status()["quotas"]
        self.assertEqual((quota["shares"], quota["free_shares_in_debt"]), (1, 1))


class AGuestThatOverruns(ClusterTest):
    def test_its_tenant_is_told_that_it_is_slowed(self):
        cluster = self.start(hosts=3)
        file = cluster.folder / "ann.json"
        cluster.run("token", "ann", "--out", file)
        cluster.deploy("hot", "spinner", "--tenant=ann", "--mips=10000")
        wait_until("it is slowed", lambda: "hot is slowed" in tercet("status", "--cluster", file).stdout)
        self.assertIn("of its 10000 mips", tercet("usage", "hot", "--cluster", file).stdout)
