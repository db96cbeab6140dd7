"""`tercet fleet`, and clusters that are run, drained and restarted by machine."""

import json
import os
import pathlib
import re
import signal
import subprocess
import tempfile
import unittest

from harness import PATIENCE, TERCET, ClusterTest, is_running, tercet, wait_until
from inventories import Fleet

MANUAL = (pathlib.Path(__file__).parents[2] / "docs/cluster.md").read_text()
SMALL = """\
[machines."m{1..3}"]
etcd = true
controllers = 1
gateways = 1
hosts = 2

[machines.m4]
hosts = 2
"""


class Folders(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        """Its cases are quick, so they share a process."""

    def setUp(self):
        self.root = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.out = self.root / "out"

    def run_on(self, text, check=True):
        (self.root / "fleet.toml").write_bytes(text.encode())
        return tercet("fleet", "fleet.toml", "--out=out", "--json", cwd=self.root, check=check)

    def changes(self, text):
        return {(kind, node) for machine in json.loads(self.run_on(text).stdout)["machines"]
                for kind in ("added", "changed", "renewed", "removed") for node in machine[kind]}

    def files(self):
        return {(str(file.relative_to(self.out)), file.stat().st_mtime_ns, file.read_bytes())
                for file in self.out.rglob("*") if file.is_file()}

    def test_the_manuals_fleet_has_a_folder_for_each_machine_with_only_its_own_keys(self):
        self.run_on("\n".join(re.findall(r"```toml\n(.*?)```", MANUAL, re.S)))
        self.assertEqual(len(list(self.out.glob("machines/*"))), 103)
        self.assertEqual(len(list(self.out.glob("machines/*/*-h?/command.json"))), 600)
        east = self.out / "machines/east07"
        self.assertCountEqual(
            [str(key.relative_to(east)) for key in east.rglob("*.key") if key.stem != "node"],
            ["east07-g1/log.key"])
        flags = json.loads((east / "east07-h2/command.json").read_text())["flags"]
        self.assertLess({"--advertise=10.0.1.7", "--listen=0.0.0.0:7102", "--slots=18"}, set(flags))

    def deadline_flags(self, text, machine):
        self.run_on(text)
        flags = json.loads((self.out / f"machines/{machine}/{machine}-c1/command.json").read_text())["flags"]
        return [flag for flag in flags if flag.startswith("--deadline")]

    def test_a_fleet_with_no_bystanders_has_a_longer_deadline(self):
        self.assertEqual(self.deadline_flags(SMALL, "m1"), ["--deadline=25ms"])

    def test_a_fleet_with_bystanders_has_the_default_deadline(self):
        self.assertEqual(self.deadline_flags(SMALL + '[machines."c{1..2}"]\ncontrollers = 1\n', "c1"), [])

    def test_an_edit_changes_only_what_it_must(self):
        self.run_on(SMALL)
        before = self.files()
        retyped = "\ufeff# Ours\n" + "\n\n".join(reversed(SMALL.split("\n\n")))
        self.assertEqual(self.changes(retyped.replace("\n", "  \r\n").replace("2", '"2"')), set())
        self.assertEqual(self.files(), before)

        grown = SMALL + "[machines.a0]\ngateways = 1\n"
        self.assertEqual(self.changes(grown), {("added", "a0-g1")})
        self.assertLess(before, self.files())
        self.assertEqual(self.changes(SMALL + "options.host.memory_mib = 9000\n"),
                         {("removed", "a0-g1"), ("changed", "m4-h1"), ("changed", "m4-h2")})
        self.assertFalse((self.out / "machines/a0").exists())
        for name, _, _ in before - self.files():
            self.assertIn("/m4-h", name)

    def test_a_new_address_or_a_rotation_brings_new_certificates(self):
        nodes = {node for _, node in self.changes(SMALL)}
        certificate = self.out / "machines/m4/m4-h1/node.crt"
        first, moved = certificate.read_text(), SMALL + 'address = "m4.example"\n'
        self.assertEqual(self.changes(moved), {("changed", "m4-h1"), ("changed", "m4-h2")})
        self.assertNotEqual(certificate.read_text(), first)
        tercet("rotate", "certificates", "--offline", "--dir", self.out)
        self.assertEqual(self.changes(moved), {("renewed", node) for node in nodes})

    def test_a_later_member_of_etcd_joins_and_does_not_begin_another(self):
        self.run_on(SMALL)
        self.assertIn("etcdctl member add", self.run_on(SMALL + "etcd = true\n").stdout)
        joining = [file.parent.name for file in self.out.glob("machines/*/*-e1/command.json")
                   if "--initial-cluster-state=existing" in file.read_text()]
        self.assertEqual(joining, ["m4-e1"])

    def test_it_says_which_loss_would_stop_the_cluster(self):
        self.assertEqual(json.loads(self.run_on(SMALL).stdout)["warnings"], [])
        zoned = SMALL.replace("etcd", 'zone = "a"\netcd') + 'zone = "b"\n'
        self.assertIn("zone a would leave etcd without a majority", self.run_on(zoned).stdout)

    def test_a_mistake_is_refused_with_its_line_and_changes_nothing(self):
        self.run_on(SMALL)
        before = self.files()
        for addition, line, words in [
                ("gateway = 1", 9, "no 'gateway'"), ("zone = east", 9, ""), ("hosts = 3", 9, "hosts"),
                ("gateways = -1", 9, "whole number"), ("gateways = 1.5", 9, "whole number"),
                ("controllers = 2", 9, "0 to 1"), ('zone = "a b"', 9, "zone's name"),
                ('zone = "a"', 1, "m1 needs a zone"), ('address = "M1"', 7, "address of m1"),
                ('address = "m4:7000"', 9, "without a port"), ('address = "10.0.0.256"', 9, "IP"),
                ('address = "m{n}"', 9, "host name"), ("archivers = 1", 7, "needs 3 archivers"),
                ("\n[machines.m2]", 10, "m2 is on line 1"), ("[machine.m5]", 9, "'machine'"),
                ('[machines."x{5..1}"]', 9, "range"), ('[machines."x{1..999999}"]', 9, "at most"),
                ("[machines.db.example]", 9, "quotes"), ('[machines."../x"]', 9, "name must"),
                ("[options.hosts]", 9, "options.host"), ("[options.host]\nslot = 3", 10, "--slot"),
                ("[options.host]\nslots = 0", 10, "between"), ("options.all.id = 3", 9, "--id"),
                ("options.host.help = true", 9, "--help"),
                ('options.controller.tick = "soon"', 9, "duration"),
                ('[options.gateway]\ntls-cert = "x"', 10, "tls-key")]:
            with self.subTest(addition):
                done = self.run_on(SMALL + addition, check=False)
                self.assertEqual(done.returncode, 1)
                self.assertRegex(done.stderr, f"fleet.toml:{line}: .*{re.escape(words)}")
        self.assertIn("needs etcd = true", self.run_on("", check=False).stderr)
        self.assertEqual(self.files(), before)


class Machines(ClusterTest):
    def start_fleet(self, machines):
        self.cluster = fleet = Fleet(machines)
        self.addCleanup(self.close, fleet)
        fleet.write()
        fleet.start(*(f"m{number}" for number in fleet.roles))
        fleet.await_nodes()
        return fleet

    def test_a_machine_restarts_a_dead_node_and_follows_an_edit_with_no_other_restart(self):
        fleet = self.start_fleet(3)
        fleet.deploy("shop")
        fleet.insist("shop", "POST", "/transfer", {"from": 1, "to": 2, "amount": 5})
        self.assertRefused(tercet(*fleet.command("m1"), check=False), "another `tercet machine`")

        before = fleet.pids()
        fleet.runners["m1"].kill()
        fleet.runners["m1"].wait()
        fleet.start("m1")
        os.kill(before["m1-h1"], signal.SIGKILL)
        wait_until("it is started again", lambda: fleet.pids()["m1-h1"] != before["m1-h1"])
        fleet.roles[2] |= {"hosts": 2, "gateways": 0}
        fleet.write()
        fleet.runners["m2"].send_signal(signal.SIGHUP)
        fleet.await_nodes()
        self.assertCountEqual([node for node, pid in before.items() if not is_running(pid)],
                              ["m1-h1", "m2-g1"])
        self.assertEqual(fleet.insist("shop", "GET", "/balance/2").json["balance"], 1000005)

        fleet.runners["m1"].terminate()
        self.assertEqual(fleet.runners["m1"].wait(), 0)
        self.assertEqual([node for node, pid in fleet.pids().items()
                          if node.startswith("m1-") and is_running(pid)], [])

    def test_a_roll_restarts_a_zone_under_load_and_stops_at_a_command_that_fails(self):
        fleet = self.start_fleet(6)
        bench = subprocess.Popen(
            [TERCET, "bench", "--cluster", fleet.file, "--name=load", "--guests=1", "--rate=100",
             "--on=m1-h1,m2-h1,m3-h1", "--duration=1h", "--warmup=0", f"--patience={PATIENCE}",
             "--unmetered", "--quiet", "--json"], stdout=subprocess.PIPE)
        self.addCleanup(bench.wait)
        self.addCleanup(bench.kill)
        wait_until("it is loaded", lambda: (fleet.guest("load-1") or {}).get("replies"))

        before = fleet.pids()
        for machine in fleet.runners:
            (fleet.root / machine / "pids").write_text(
                " ".join(str(pid) for node, pid in before.items() if node.startswith(machine)))
        here = f"{fleet.root}/{{machine}}"
        fleet.run("roll", "--zone=z1", "--run", f"{TERCET} status --cluster {fleet.file} --json "
                                                f">{here}/seen && kill $(cat {here}/pids)")
        self.assertEqual({node[:2] for node, pid in fleet.pids().items() if pid != before[node]},
                         {"m1", "m4"})
        for machine in ("m1", "m4"):
            hosts = json.loads((fleet.root / machine / "seen").read_text())["hosts"]
            self.assertEqual([(host["machine"], host["replicas"]) for host in hosts
                              if host["state"].startswith("drain")], [(machine, 0)])
        self.assertNotIn("Draining", fleet.run("status").stdout)
        bench.send_signal(signal.SIGUSR1)
        self.assertTrue(json.loads(bench.communicate()[0])["correct"])

        self.assertRefused(fleet.run("roll", "--run=false {machine}", check=False),
                           "stopped at m1", "tercet drain --machine m1 --undo")
        self.assertRegex(fleet.run("status").stdout, "Draining: +m1-h1\n")

    def test_a_roll_restarts_nothing_while_another_machine_is_down(self):
        cluster = self.start(hosts=4, machines=4)
        cluster.kill("h4")
        wait_until("it is missed", lambda: re.search("Down: .*h4", cluster.run("status").stdout))
        self.assertRefused(cluster.run("roll", "--machine=m2", "--patience=0", "--run",
                                       f"touch {cluster.folder}/ran", check=False), "is down")
        self.assertFalse((cluster.folder / "ran").exists())

    def test_a_zone_is_drained_and_one_machine_of_it_let_back(self):
        cluster = self.start(hosts=12, machines=6, zones=3)
        cluster.deploy("shop")
        self.assertRefused(cluster.run("drain", "--zone=z9", check=False), "no zone 'z9'")
        self.assertRefused(cluster.run("drain", check=False), "--machine")

        cluster.run("drain", "--zone=z2", f"--wait={PATIENCE}")
        self.assertNotIn("z2", [cluster.nodes[host]["zone"] for host in cluster.seats("shop")])
        self.assertRegex(cluster.run("status").stdout, r"\AGuests: +1 (.+\n)+Draining: +zone z2\n")
        cluster.run("drain", "--machine=m2", "--undo")
        summary = cluster.run("status", "--summary").stdout
        self.assertRegex(summary, "Hosts: +10 up, 2 drained")
        self.assertRegex(summary, "Draining: +machine m5\n")
        self.assertNotIn("NODE", summary)
