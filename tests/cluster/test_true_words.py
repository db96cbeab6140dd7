"""A command's exit status, its advice and the status say what is so."""

import concurrent.futures
import json
import pathlib
import re
import shutil
import signal
import time

from harness import ClusterTest, request, tercet, wait_until


class Etcd(ClusterTest):
    def test_the_status_names_a_dead_member_and_a_dead_etcd(self):
        cluster = self.start(hosts=4, machines=4, archivers=0, etcd_members=3)
        cluster.deploy("shop")
        self.assertNotIn("etcd", cluster.run("status").stdout)
        cluster.kill("e3")
        self.assertIn("etcd at ", cluster.run("status", "--summary").stdout)
        seat = cluster.seats("shop")[0]
        cluster.kill("e1", "e2", seat)
        wait_until("the guest's reason has it", lambda: "etcd" in cluster.guest("shop")["reason"])
        wait_until("the summary has it", lambda: "nothing is repaired" in cluster.run("status", "--summary").stdout)

    def test_a_member_without_peers_is_not_healthy_though_it_takes_connections(self):
        cluster = self.start(hosts=3, archivers=0, etcd_members=3)
        cluster.kill("e2", "e3")
        members = cluster.admin("c1", "GET", "/v1/etcd/health").json
        self.assertEqual([bool(member["fault"]) for member in members], [True] * 3)

    def test_controllers_measure_which_member_is_lost(self):
        cluster = self.start(hosts=3, archivers=0, etcd_members=3)

        def health():
            return sorted(re.findall(rb"^tercet_etcd_member_healthy{.*} (\d)", cluster.admin("c1", "GET", "/metrics").body,
                                     re.MULTILINE))
        wait_until("all are healthy", lambda: health() == [b"1"] * 3)
        cluster.kill("e3")
        wait_until("one is not", lambda: health() == [b"0", b"1", b"1"])

    def test_a_roll_without_tls_waits_for_every_member(self):
        cluster = self.start(hosts=4, machines=4, archivers=0, etcd_members=3, no_tls=True)
        cluster.kill("e3")
        self.assertRefused(cluster.run("roll", "--machine=m4", "--patience=1s", "--run=false", check=False), "etcd at ")


class Commands(ClusterTest):
    def test_the_status_names_each_nodes_release(self):
        cluster = self.start(hosts=3, archivers=1)
        release = re.search(r"\d+\.\d+\.\d+", tercet("--version").stdout)[0]
        status, table = cluster.status(), cluster.run("status").stdout
        for role in ("hosts", "gateways", "controllers", "archivers"):
            self.assertEqual({node["release"] for node in status[role]}, {release}, role)
            self.assertRegex(table, rf"\n{status[role][0]['id']} .* {release} ")
        self.assertNotIn("Releases:", table)

    def test_clients_of_a_guest_that_is_held_for_its_stop_are_told_so(self):
        cluster = self.start(hosts=3, archivers=0)
        cluster.deploy("shop")
        url = cluster.guest("shop")["url"]
        self.assertEqual(cluster.admin(cluster.leader(), "PUT", "/v1/guests/shop/drain").status, 204)
        wait_until("it says why", lambda: b"is being stopped" in request("GET", url).body)
        self.assertRegex(cluster.run("status").stdout, r"shop +stopping")

    def test_a_repeated_roll_undoes_the_drain_of_the_first_and_not_the_operators(self):
        cluster = self.start(hosts=5, machines=5, archivers=0)
        for machine in ("m4", "m5"):
            self.assertRefused(cluster.run("roll", "--machine", machine, "--run=false", check=False), "--undo")
        cluster.run("drain", "h5")
        begun = cluster.folder / "begun"
        with concurrent.futures.ThreadPoolExecutor() as pool:
            roll = pool.submit(cluster.run, "roll", "--machine=m4,m5", "--run",
                               f"echo {{machine}} > {begun}; timeout 60 sh -c 'while [ -e {begun} ]; do sleep 0.1; done'")
            for host in ("h4", "h5"):
                wait_until("its command runs", begun.exists)
                cluster.kill(host)
                cluster.up()
                begun.unlink()
            roll.result()
        self.assertEqual([host["id"] for host in cluster.status()["hosts"] if host["state"] != "up"], ["h5"])

    def test_an_order_ends_soon_after_its_silent_leader_is_replaced(self):
        cluster = self.start(hosts=3, gateways=1, controllers=2, archivers=0)
        cluster.deploy("shop")
        leader = cluster.leader()
        cluster.send(signal.SIGSTOP, "h1", "h2")
        self.addCleanup(cluster.send, signal.SIGCONT, "h1", "h2", leader)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            wait_until("it pauses", lambda: cluster.guest("shop")["state"] != "serving")
            move = pool.submit(cluster.run, "move", "shop", "g1", check=False)
            wait_until("it is ordered", lambda: "move" in json.dumps(cluster.report("history")))
            cluster.send(signal.SIGSTOP, leader)
            began = time.monotonic()
        self.assertRefused(move.result(), "may have been done")
        self.assertLess(time.monotonic() - began, 60)

    def test_a_password_is_the_same_in_each_encoding(self):
        cluster = self.start(hosts=3)
        password, backup = cluster.folder / "password", cluster.folder / "backup"
        cluster.deploy("shop")
        text = "sieben grüne Türen \u0a0d\U0001f6aa"
        for first, second in (("utf-16-le", "utf-8"), ("utf-8", "utf-16-be")):
            password.write_bytes(f"\ufeff{text}\r\n".encode(first))
            cluster.run("stop", "shop", "--yes", "--backup", backup, "--password-file", password)
            password.write_bytes(f"\ufeff{text}".encode(second))
            cluster.run("restore", "shop", backup, "--password-file", password)
            backup.unlink()

    def test_a_backup_that_an_old_release_made_under_utf16_opens_with_that_file(self):
        cluster = self.start(hosts=3)
        (password := cluster.folder / "password").write_text("seven green doors\r\n", encoding="utf-16")
        backup = shutil.copy(pathlib.Path(__file__).parents[1] / "old_data/utf16_password.backup", cluster.folder)
        cluster.run("restore", "shop", backup, "--password-file", password)

    def test_a_token_that_cannot_be_written_leaves_the_former_in_force(self):
        cluster = self.start(hosts=3)
        cluster.run("token", "ann", "--out", file := cluster.folder / "ann.json")
        for wrong in ("missing/ann.json", "logs"):
            self.assertRefused(cluster.run("token", "ann", "--out", cluster.folder / wrong, check=False), wrong)
            tercet("status", "--cluster", file)
