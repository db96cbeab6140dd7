"""What each command of `tercet` does, and how it refuses."""

import json
import os
import pathlib
import re
import shutil
import signal
import socket
import subprocess
import tempfile

from harness import (PATIENCE, TERCET, ClusterTest, free_port, fresh_key, is_running, request,
                     tercet, wait_until, wasm)

COMMANDS = ("up down host gateway controller credentials deploy stop status logs inject drain move "
            "recover forget token run bench leak audit plan").split()
TRANSFER = {"from": 1, "to": 2, "amount": 100}


class WithoutACluster(ClusterTest):
    def test_every_command_has_help(self):
        overview = tercet("--help").stdout
        for command in COMMANDS:
            self.assertRegex(overview, rf"\n  {command} ")
            self.assertIn(f"Usage: tercet {command}", tercet(command, "--help").stdout)

    def test_a_misspelt_command_or_option_is_named(self):
        self.assertRefused(tercet("statsu", check=False), "statsu", "tercet --help")
        self.assertRefused(tercet("status", "--jsno", check=False), "--jsno", "tercet status --help")

    def test_a_command_with_no_cluster_says_how_to_get_one(self):
        self.assertRefused(tercet("status", check=False, env={}), "--cluster", "tercet up")
        self.assertRefused(tercet("status", "--cluster=/no/such", check=False), "tercet up")


class Commands(ClusterTest):
    SHARED = {"hosts": 5, "gateways": 2, "slots": 2}

    def test_output_that_cannot_be_written_is_an_error(self):
        self.deploy("shop")
        for flags in ([], ["--json"]):
            with open("/dev/full", "wb") as full:
                done = subprocess.run([TERCET, "status", "--cluster", self.cluster.file, *flags], stdout=full,
                                      stderr=subprocess.PIPE, text=True, timeout=PATIENCE, check=False)
            self.assertEqual((done.returncode, done.stderr), (1, "tercet status: cannot write its output\n"))

    def test_status_names_every_process_and_guest(self):
        url = self.deploy("shop")
        found = tercet("status", "--json", env={"TERCET_CLUSTER": str(self.cluster.file)})
        status = json.loads(found.stdout)
        nodes = status["hosts"] + status["gateways"] + status["controllers"]
        self.assertEqual([node["id"] for node in nodes], "h1 h2 h3 h4 h5 g1 g2 c1".split())
        for node in nodes:
            command = pathlib.Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")
            self.assertIn(f"--id={node['id']}", command)
            self.assertTrue(node["machine"])
        for host in status["hosts"]:
            self.assertEqual((host["state"], os.path.isdir(host["data_dir"])), ("up", True))
        self.assertIs(status["controllers"][0]["leader"], True)

        [guest] = status["guests"]
        self.assertIn(url, [gateway["url"] + "/g/shop" for gateway in status["gateways"]])
        self.assertRegex(url, r"^http://127\.0\.0\.1:\d+/g/shop$")
        self.assertEqual([guest[field] for field in ("name", "url", "state", "rebuilds")],
                         ["shop", url, "serving", 0])
        self.assertEqual([replica["state"] for replica in guest["replicas"]], ["voting"] * 3)
        self.assertGreaterEqual(guest["replicas"][0]["lag_ms"], 0)
        self.assertRegex(self.cluster.run("status").stdout, r"shop +serving +h\d h\d h\d")

    def test_chosen_hosts_still_obey_the_placement_rule(self):
        self.deploy("first", "probe", "--on", "h1,h2,h3")
        self.assertCountEqual(self.cluster.seats("first"), ["h1", "h2", "h3"])
        second = ("deploy", "second", wasm("probe"))
        for hosts, word in (("h1,h2,h4", "placement rule"), ("h4,h4,h5", "h4"), ("h4,h5,h9", "h9")):
            self.assertRefused(self.cluster.run(*second, "--on", hosts, check=False), word)
        self.deploy("second", "probe")
        self.assertRefused(self.cluster.run("deploy", "third", wasm("probe"), check=False), "hosts")

    def test_a_bad_deployment_is_refused_by_name(self):
        self.deploy("taken", "probe")
        for arguments, word in ((["taken", wasm("probe")], "taken"),
                                (["a/b", wasm("probe")], "name"),
                                (["shop", "/no/such.wasm"], "/no/such.wasm"),
                                (["shop", __file__], "module"),
                                (["shop", wasm("probe"), "--env", "K"], "KEY=VALUE"),
                                (["shop", wasm("probe"), "--tick=0"], "tick"),
                                (["shop", wasm("probe"), "--timing=fast"], "anchored"),
                                (["shop", wasm("probe"), "--memory-mib=1000000"], "memory-mib")):
            self.assertRefused(self.cluster.run("deploy", *arguments, check=False), word)
        self.assertEqual([guest["name"] for guest in self.cluster.status()["guests"]], ["taken"])

    def test_a_module_of_several_mebibytes_works(self):
        # A custom section named "x", of 2^22 bytes.
        padding = b"\x00\x80\x80\x80\x02\x01x" + os.urandom((1 << 22) - 2)
        large = self.cluster.folder / "large.wasm"
        large.write_bytes(wasm("probe").read_bytes() + padding)
        self.addCleanup(self.cluster.run, "stop", "large", "--yes")
        self.assertEqual(request("GET", self.cluster.report("deploy", "large", large)["url"]).status,
                         200)

    def test_a_new_guest_of_an_old_name_inherits_nothing(self):
        key = fresh_key()
        url = self.cluster.deploy("shop")
        request("POST", url + "/transfer", TRANSFER, key)
        self.cluster.run("stop", "shop", "--yes")
        self.assertProblem(request("GET", url + "/total"), 404)
        self.assertRefused(self.cluster.run("stop", "shop", "--yes", check=False), "tercet status")
        reply = request("POST", self.deploy("shop") + "/transfer", TRANSFER, key)
        self.assertEqual((reply.json["seq"], reply.headers["Idempotent-Replayed"]), (1, None))

    def test_a_guest_that_exits_says_why_in_status_and_logs(self):
        self.addCleanup(self.cluster.run, "stop", "broken", "--yes")
        self.cluster.run("deploy", "broken", wasm("payments"), "--env=ACCOUNTS=0", check=False)
        wait_until("it has halted", lambda: self.cluster.guest("broken")["state"] == "halted")
        self.assertIn("exit", self.cluster.guest("broken")["reason"])
        self.assertIn("ACCOUNTS", self.cluster.run("logs", "broken").stdout)

    def test_inject_pauses_the_whole_process_and_heals(self):
        stat = pathlib.Path(f"/proc/{self.cluster.pid('h5')}/stat")
        self.cluster.run("inject", "h5", "--cpu", "95")
        wait_until("it is denied the CPU", lambda: ") T " in stat.read_text())
        self.cluster.run("inject", "h5", "--clear")
        self.assertRefused(self.cluster.run("inject", "h5", check=False), "--help")
        self.assertRefused(self.cluster.run("inject", "h77", "--clear", check=False), "h77")

    def test_every_node_has_health_metrics_and_a_structured_log(self):
        url = self.deploy("shop", "payments", "--gateway=g1")
        request("GET", url + "/total")
        for node in self.cluster.nodes:
            self.assertEqual(self.cluster.admin(node, "GET", "/health").status, 200)
            self.assertGreater(self.cluster.metrics(node)["process_cpu_seconds_total"], 0)
            for line in (self.cluster.folder / "logs" / f"{node}.log").read_text().splitlines():
                self.assertEqual(json.loads(line)["node"], node)
        self.assertEqual(self.cluster.metrics("g1")['tercet_guest_replies_total{guest="shop"}'], 1)
        self.assertEqual(self.cluster.metrics("c1")['tercet_hosts{state="up"}'], 5)
        [etcd] = self.cluster.admin("c1", "GET", "/v1/etcd").json
        self.assertGreater(etcd["cpu_seconds"], 0)


class UpAndDown(ClusterTest):
    def test_ups_at_once_start_each_node_once(self):
        cluster = self.start(hosts=3)
        cluster.down()
        ups = [subprocess.Popen([TERCET, "up", "--dir", cluster.folder, "--detach"],
                                stdout=subprocess.DEVNULL) for _ in range(4)]
        self.assertEqual([up.wait(PATIENCE) for up in ups], [0] * 4)
        self.assertTrue(all(is_running(cluster.pid(node)) for node in cluster.ids("")))

    def test_up_starts_again_only_what_is_not_running_and_down_keeps_the_data(self):
        cluster = self.start(hosts=3)
        url, key = cluster.deploy("shop"), fresh_key()
        first = request("POST", url + "/transfer", TRANSFER, key)
        before = {node: cluster.pid(node) for node in [*cluster.nodes, "e1"]}

        cluster.kill("h2")
        wait_until("h2 is down", lambda: cluster.status()["hosts"][1]["state"] == "down")
        cluster.up()
        self.assertEqual([node for node in before if cluster.pid(node) != before[node]], ["h2"])

        cluster.down()
        self.assertFalse(any(is_running(cluster.pid(node)) for node in before))
        self.assertRefused(cluster.run("status", check=False), "tercet up")
        cluster.up()
        self.assertEqual(request("POST", url + "/transfer", TRANSFER, key).body, first.body)

    def test_up_returns_only_once_the_guests_of_a_cluster_that_was_down_are_recovered(self):
        cluster = self.start(hosts=3)
        cluster.deploy("shop")
        cluster.down()
        status = json.loads(tercet("up", "--dir", cluster.folder, "--detach", "--json").stdout)
        self.assertNotEqual(status["guests"][0]["state"], "recovering")

    def test_up_on_a_running_cluster_changes_what_tenants_may_do_and_the_timing(self):
        cluster = self.start(hosts=7, controllers=2, tenant_call="https://old.test", grace="32ms")
        url, key = cluster.deploy("shop"), fresh_key()
        first = request("POST", url + "/transfer", TRANSFER, key)
        anns = cluster.folder / "ann.json"
        cluster.run("token", "ann", "--out", anns)
        others = {node: cluster.pid(node) for node in cluster.ids("[hge]")}

        def deploy(origin):
            return tercet("deploy", "anns", wasm("probe"), "--allow-call", origin, "--host-name",
                          "ann.guests.test", "--cluster", anns, check=False)
        cluster.up(tenant_call="https://new.test", tenant_domain="guests.test", tick="16ms")
        self.assertRefused(deploy("https://old.test"), "--tenant-call")
        done = deploy("https://new.test")
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertEqual({node: cluster.pid(node) for node in others}, others)
        self.assertEqual(request("POST", url + "/transfer", TRANSFER, key).body, first.body)
        for controller in cluster.ids("c"):
            self.assertLessEqual({"--tick=16ms", "--grace=32ms"}, self.arguments_of(controller))

    def arguments_of(self, node):
        return set(pathlib.Path(f"/proc/{self.cluster.pid(node)}/cmdline").read_text().split("\0"))

    def test_no_flag_of_up_is_ignored_on_a_cluster_that_exists(self):
        made_with = {"hosts": 3, "gateways": 2, "controllers": 2, "archivers": 1, "slots": 5, "deadline": "11ms"}
        cluster = self.start(**made_with)
        fixed = ["--slots=12", "--port=8080", "--etcd-members=3", "--machines=2", "--bind=127.0.0.2",
                 "--client-tls", "--no-tls", "--insecure", "--hosts=2", "--gateways=1",
                 "--controllers=1", "--transfer-mib=50", "--zones=3", "--archivers=0",
                 "--s3-url=http://127.0.0.1:1/bucket", "--call-proxy=http://127.0.0.1:1", "--shared-disk"]
        changing = ["--tenant-call=https://a.test", "--tenant-domain=b.test", "--tick=9ms",
                    "--delay=1ms", "--grace=30ms", "--deadline=12ms", "--slip-burst=400",
                    "--slip-refill=20000ms"]
        self.assertEqual(set(re.findall(r"^  (--[a-z0-9-]+)", tercet("up", "--help").stdout, re.M)),
                         {flag.split("=")[0] for flag in fixed + changing} |
                         {"--dir", "--detach", "--json", "--gateway-for", "--machine-code"})

        def up(*flags):
            return tercet("up", "--dir", cluster.folder, "--detach", *flags, check=False)
        before = {node: cluster.pid(node) for node in cluster.ids("")}
        for flag in fixed:
            self.assertRefused(up(flag, "--tick=9ms"), flag.split("=")[0], "new --dir")
        for flag in ("--tenant-call=a.test", "--tenant-domain=B C", "--tick=0"):
            self.assertRefused(up(flag))
        cluster.up(port=0, **made_with)
        self.assertEqual({node: cluster.pid(node) for node in cluster.ids("")}, before)

        self.assertEqual(up(*changing, "--gateway-for=ann").returncode, 0)
        self.assertLessEqual(set(changing), self.arguments_of("c1"))
        self.assertIn("--tenant=ann", self.arguments_of("g3"))
        self.assertEqual(up("--machine-code", "--hosts=4").returncode, 0)
        self.assertIn("--machine-code", self.arguments_of("h4"))

    def make_folder(self):
        folder = pathlib.Path(tempfile.mkdtemp(prefix="tercet-test-"))
        self.addCleanup(shutil.rmtree, folder)
        self.addCleanup(tercet, "down", "--dir", folder, check=False)
        return folder

    def test_in_the_foreground_an_ordinary_user_gets_the_port_asked_for_until_ctrl_c(self):
        folder, port = self.make_folder(), free_port()
        program = shutil.copy(TERCET, folder)
        user = {"user": "nobody"} if os.getuid() == 0 else {}
        if user:
            shutil.chown(folder, "nobody")
        with subprocess.Popen([program, "up", "--dir", folder, "--hosts=3", f"--port={port}"],
                              stdout=subprocess.PIPE, text=True, cwd=folder, **user) as up:
            try:
                self.assertIn("is up", up.stdout.readline())
                tercet("deploy", "probe", wasm("probe"), "--cluster", folder / "cluster.json")
                self.assertEqual(request("GET", f"http://127.0.0.1:{port}/g/probe/").status, 200)
            finally:
                up.send_signal(signal.SIGINT)
            self.assertEqual(up.wait(PATIENCE), 0)
        for path in (folder / "run").iterdir():
            self.assertFalse(is_running(json.loads(path.read_text())["pid"]))

    def test_a_port_that_is_taken_is_refused(self):
        with socket.create_server(("127.0.0.1", 0)) as taken:
            done = tercet("up", "--dir", self.make_folder(), "--port", taken.getsockname()[1],
                          check=False)
        self.assertRefused(done, "--port 0")
