"""`tercet backup` and `restore`, and `deploy --protect`."""

import concurrent.futures
import contextlib
import fcntl
import hashlib
import json
import os
import pty
import socket
import subprocess
import threading
import time
import urllib.parse
import uuid

import faults
from harness import TERCET, ClusterTest, Outside, fresh_key, request, tercet, uuid7, wait_until, wasm

TRANSFER = json.dumps({"from": 0, "to": 1, "amount": 5})


def with_checksum(content):
    return content + hashlib.sha256(content).digest()


def slow_down_downloads(door, server):
    """Passes connections on, until `door` is closed. Each piece of a download takes 6 s."""
    def carry(source, sink):
        with contextlib.suppress(OSError), source:
            while piece := source.recv(1 << 16):
                if b"application/octet-stream" in piece:
                    for at in range(12):
                        sink.sendall(piece[at:at + 1])
                        time.sleep(0.5)
                    piece = piece[12:]
                sink.sendall(piece)
            sink.shutdown(socket.SHUT_WR)

    with contextlib.suppress(OSError):
        while True:
            ends = door.accept()[0], socket.create_connection(server)
            for pair in ends, ends[::-1]:
                threading.Thread(target=carry, args=pair, daemon=True).start()


class Backups(ClusterTest):
    SHARED = {"hosts": 7, "gateways": 1}

    def back_up(self, name):
        path = self.cluster.folder / f"{uuid.uuid4()}.backup"
        self.cluster.run("backup", name, path)
        return path

    def restore(self, name, path, *flags):
        self.addCleanup(self.cluster.run, "stop", name, "--yes", "--unprotect", check=False)
        return self.cluster.report("restore", name, path, *flags)

    def test_a_copy_has_the_ledger_its_keys_and_its_token_and_refuses_what_the_original_took_later(self):
        url = self.deploy("shop", "payments", "--env=STATE_MIB=5", "--caller-token=secret")
        before = uuid7()
        first = request("POST", url + "/transfer", TRANSFER, before, "secret")
        path = self.back_up("shop")
        self.assertEqual(path.stat().st_mode & 0o777, 0o600)
        after = uuid7()
        request("POST", url + "/transfer", TRANSFER, after, "secret")

        self.assertRefused(self.cluster.run("restore", "shop", path, check=False), "already exists")
        copy = self.restore("copy", path)["url"]
        self.assertProblem(request("GET", copy + "/total"), 401)
        self.assertEqual(request("POST", copy + "/transfer", TRANSFER, before, "secret").body, first.body)
        self.assertProblem(request("POST", copy + "/transfer", TRANSFER, after, "secret"), 410)
        self.assertEqual(request("GET", copy + "/balance/1", token="secret").json,
                         {"seq": 2, "balance": 1000005, "held": 0})

    def test_orders_that_waited_at_a_backup_are_charged_once_and_so_is_each_new_one(self):
        charges = set()

        def note(_, key, order):
            charges.add((order, key))
            return True
        issuer = self.enterContext(Outside(is_held=note))
        url = self.deploy("shop", "till", "--listen", f"--env=ISSUER={issuer.origin}/", "--allow-call", issuer.origin)
        for order in "ABC":
            self.assertEqual(request("POST", url + "/", order, uuid7() | {"Prefer": "respond-async"}).status, 202)
        path = self.back_up("shop")
        issuer.answering.set()
        self.assertEqual(request("POST", url + "/", "L").status, 200)
        for name, order in (("copy", "X"), ("another", "Y")):
            self.assertRefused(self.cluster.run("restore", name, path, "--continue", check=False), "stop --backup")
            copy = self.restore(name, path)["url"]
            while self.cluster.run("calls", name, "--release", check=False).returncode != 0:
                [call] = self.cluster.report("calls", name)["calls"]
                self.cluster.run("calls", name, "--answer", call["number"], "--status=200")
            self.assertEqual(request("POST", copy + "/", order).status, 200)
        self.assertEqual(b"".join(sorted(order for order, _ in charges)), b"ABCLXY")
        self.assertEqual(len({key for _, key in charges}), 6)

    def test_an_upload_may_be_as_large_as_the_quota_allows_and_no_larger(self):
        token = self.cluster.admin("c1", "POST", "/v1/tenants/large/token").json["token"]
        url = f"{self.cluster.nodes['c1']['admin_url']}/v1/uploads/state.0.{4000 << 20}"
        self.assertProblem(request("PUT", url, b"x", token=token), 413)
        self.cluster.admin("c1", "PUT", "/v1/tenants/large/quota", {"max_guest_data_mib": 1024})
        self.assertEqual(request("PUT", url, b"x", token=token).status, 204)

    def test_a_bad_file_gets_a_clear_error_and_changes_nothing(self):
        self.deploy("shop")
        path = self.back_up("shop")
        whole = path.read_bytes()
        flipped = whole[:-5000] + bytes([whole[-5000] ^ 1]) + whole[-4999:]
        for content, words in ((b"", "not a backup"), (wasm("probe").read_bytes(), "not a backup"),
                               (whole[:8], "cut off"), (whole[:-1], "cut off"), (flipped, "damaged"),
                               (with_checksum(b"TercetBk\x63"), "format 99"),
                               (with_checksum(whole[:-100]), "malformed"),
                               (with_checksum(flipped[:-32]), "state is refused")):
            path.write_bytes(content)
            self.assertRefused(self.cluster.run("restore", "copy", path, check=False), words)
        self.assertIsNone(self.cluster.guest("copy"))
        self.assertRefused(self.cluster.run("backup", "none", path, check=False), "no guest named")
        self.assertEqual(path.read_bytes(), with_checksum(flipped[:-32]))

    def test_a_tenant_has_only_its_own_guests_and_gains_no_limit_by_a_backup(self):
        file, path = self.cluster.folder / "acme.json", self.cluster.folder / "own.backup"
        self.cluster.run("token", "acme", "--out", file)

        def as_tenant(*arguments):
            return tercet(*arguments, "--cluster", file, check=False)
        self.deploy("theirs", "probe", "--tenant=another", "--memory-mib=600", "--timing=none")
        self.deploy("own", "probe", "--tenant=acme")
        self.assertRefused(as_tenant("backup", "theirs", path), "no guest named")
        self.assertRefused(as_tenant("restore", "own-copy", self.back_up("theirs")), "operator")
        self.assertIn("Backed up", as_tenant("backup", "own", path).stdout)
        self.cluster.run("stop", "own", "--yes")
        self.assertIn("is serving", as_tenant("restore", "own", path).stdout)
        self.assertEqual(self.restore("own-copy", path)["tenant"], "acme")

    def test_a_tenant_cannot_time_a_host_with_backups_as_often_as_it_likes(self):
        file, path = self.cluster.folder / "eager.json", self.cluster.folder / "eager.backup"
        self.cluster.run("token", "eager", "--out", file)
        self.deploy("own", "probe", "--tenant=eager")
        for _ in range(20):
            answer = tercet("backup", "own", path, "--cluster", file, check=False)
            if answer.returncode != 0:
                break
        self.assertRefused(answer, "too many backups of late")
        self.back_up("own")

    def test_a_guest_that_is_held_is_backed_up_and_can_be_mended_after_a_restore(self):
        request("POST", self.deploy("held", "mortal") + "/trap")
        wait_until("it is held", lambda: self.cluster.guest("held")["state"] == "halted")
        self.restore("copy", self.back_up("held"))
        wait_until("the copy is held", lambda: "trapped" in self.cluster.guest("copy")["reason"])
        self.cluster.run("upgrade", "copy", wasm("probe"), "--force")
        # The numbers of requests go on.
        self.assertEqual(self.cluster.insist("copy", "GET", "/").json["seq"], 2)

    def test_a_crash_is_repeated_from_a_backup_with_no_cluster(self):
        request("POST", self.deploy("shop", "payments", "--env=MAY_CRASH=1") + "/transfer", TRANSFER)
        with subprocess.Popen([TERCET, "run", self.back_up("shop"), "--port=0"], stdout=subprocess.PIPE, text=True) as run:
            try:
                url = run.stdout.readline().split()[-1]
                self.assertEqual(request("GET", url + "/balance/1").json["balance"], 1000005)
                self.assertProblem(request("POST", url + "/transfer", {"crash": 1}), 500)
            finally:
                run.terminate()
            self.assertIn("in crash_in_mid_transfer", run.stdout.read())

    def test_a_schedule_keeps_the_newest_of_each_guest_and_all_of_one_that_is_gone(self):
        folder = self.cluster.folder / "backups"
        self.deploy("shop", "probe")
        self.cluster.run("backup", "--all", folder)
        [of_stopped] = folder.glob("*/*")
        self.cluster.run("stop", "shop", "--yes")
        self.deploy("shop", "probe")
        self.deploy("other", "probe")
        command = [TERCET, "backup", "--all", folder, "--every=1ms", "--keep=2", "--cluster", self.cluster.file]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as schedule:
            lines = [schedule.stdout.readline() for _ in range(8)]
            schedule.kill()
        self.assertTrue(all("Backed up" in line for line in lines), lines)
        self.cluster.run("backup", "--all", folder, "--keep=2")
        self.assertEqual(sorted(len(list(guest.glob("*.backup"))) for guest in folder.iterdir()), [1, 2, 2])
        self.assertTrue(of_stopped.exists())

    def test_two_runs_that_overlap_leave_the_newer_backup(self):
        folder = self.cluster.folder / "overlapping"
        self.deploy("shop", "probe")
        # A full pipe holds the first between its writing and its deleting.
        reading, writing = os.pipe()
        os.write(writing, bytes(fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ)))
        words = ["backup", "--all", folder, "--keep=1"]
        with (subprocess.Popen([TERCET, *words, "--cluster", self.cluster.file], stdout=writing) as first,
              open(reading, "rb") as lines):
            os.close(writing)
            [older] = wait_until("the first has written", lambda: list(folder.glob("shop-*/*.backup")))
            self.cluster.run(*words)
            lines.read()
        [newer] = folder.glob("shop-*/*")
        self.assertEqual((first.returncode, newer > older), (0, True))

    def test_a_stop_into_a_pipe_is_refused_and_one_into_a_link_reaches_its_target(self):
        self.deploy("shop", "probe")
        pipe, link, target = (self.cluster.folder / name for name in ("pipe", "link", "target"))
        os.mkfifo(pipe)
        link.symlink_to(target)
        self.assertRefused(self.cluster.run("stop", "shop", "--yes", "--backup", pipe, check=False), "it is a pipe")
        self.cluster.run("stop", "shop", "--yes", "--backup", link)
        self.assertTrue(pipe.is_fifo() and link.is_symlink())
        self.cluster.run("restore", "shop", target, "--continue")

    def test_a_tenants_new_guest_pushes_out_no_backup_of_its_namesake(self):
        folder, as_ann = self.cluster.folder / "anns", self.cluster.folder / "namesakes.json"
        self.cluster.run("token", "namesakes", "--out", as_ann)
        for count in (1, 2):
            self.cluster.deploy("twice", "probe", "--tenant=namesakes")
            for _ in range(2):
                tercet("backup", "--all", folder, "--keep=1", "--cluster", as_ann)
            self.cluster.run("stop", "twice", "--yes")
            self.assertEqual(len(list(folder.glob("*/*.backup"))), count)

    def test_a_guest_that_takes_a_name_during_a_round_pushes_out_no_backup(self):
        folder = self.cluster.folder / "round"
        for name in ("first", "shop"):
            self.deploy(name, "probe")
        self.cluster.run("backup", "--all", folder)
        [of_first], [of_stopped] = folder.glob("first-*/*"), folder.glob("shop-*/*")
        # A full pipe holds the command at its first line.
        reading, writing = os.pipe()
        os.write(writing, bytes(fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ)))
        command = [TERCET, "backup", "--all", folder, "--keep=1", "--cluster", self.cluster.file]
        with subprocess.Popen(command, stdout=writing) as one_round, open(reading, "rb") as lines:
            os.close(writing)
            wait_until("the round has begun", lambda: len(list(of_first.parent.glob("*.backup"))) == 2)
            self.cluster.run("stop", "shop", "--yes")
            self.deploy("shop", "probe")
            lines.read()
        self.assertEqual((one_round.returncode, list(of_stopped.parent.iterdir())), (1, [of_stopped]))

    def test_stop_refuses_a_protected_guest_and_its_copy(self):
        self.deploy("shop", "probe", "--protect")
        self.restore("copy", self.back_up("shop"))
        for name in ("shop", "copy"):
            self.assertRefused(self.cluster.run("stop", name, "--yes", check=False), "--protect")
            self.assertEqual(self.cluster.guest(name)["state"], "serving")
            self.cluster.run("stop", name, "--yes", "--unprotect")

    def test_stop_asks_on_a_terminal(self):
        self.deploy("shop", "probe")
        for answer, stays in ((b"\n", True), (b"y\n", False)):
            keyboard, terminal = pty.openpty()
            with open(keyboard, "wb", buffering=0) as keys, open(terminal, "rb+", buffering=0) as screen:
                keys.write(answer)
                subprocess.run([TERCET, "stop", "shop", "--cluster", self.cluster.file],
                               stdin=screen, stdout=screen, stderr=screen, check=False)
            self.assertEqual(self.cluster.guest("shop") is not None, stays)


class BackupsAmongFaults(ClusterTest):
    def test_a_frozen_seat_is_not_waited_for(self):
        cluster = self.start(hosts=3, archivers=0)
        cluster.deploy("shop", "payments", "--data-mib=8192")  # A host is given minutes to export so much.
        with concurrent.futures.ThreadPoolExecutor() as pool, faults.paused(cluster, cluster.seats("shop")[0]):
            backup = pool.submit(cluster.run, "backup", "shop", cluster.folder / "shop.backup")
            wait_until("the backup has ended", backup.done)
        backup.result()

    def test_a_link_may_be_slow(self):
        cluster = self.start(hosts=3, archivers=0)
        cluster.deploy("shop")
        settings = json.loads(cluster.file.read_text())
        door = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        leader = urllib.parse.urlsplit(settings["controllers"][0])
        threading.Thread(target=slow_down_downloads, args=(door, (leader.hostname, leader.port)), daemon=True).start()
        far = cluster.folder / "far.json"
        far.write_text(json.dumps(settings | {"controllers": [f"http://127.0.0.1:{door.getsockname()[1]}"]}))
        tercet("backup", "shop", cluster.folder / "shop.backup", "--cluster", far)

    def test_each_has_all_that_was_answered_before_it_while_nodes_die_under_load(self):
        cluster = self.start(hosts=7, gateways=2)
        name = self.start_load(["h1,h2,h3"]).guests[0]
        cluster.deploy("shop", "payments", "--on=h1,h4,h5")
        path = cluster.folder / "shop.backup"
        victims = (lambda: cluster.seats("shop")[0], lambda: cluster.guest("shop")["gateway"])
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            for choose in victims:
                key, victim = fresh_key(), choose()
                reply = cluster.insist("shop", "POST", "/transfer", TRANSFER, key)
                backups = [pool.submit(cluster.run, "backup", "shop", path),
                           pool.submit(cluster.run, "backup", name, cluster.folder / "load.backup")]
                cluster.kill(victim)
                for backup in backups:
                    backup.result()
                cluster.up()
                cluster.await_whole()
                cluster.run("stop", "shop", "--yes")
                cluster.run("restore", "shop", path)
                cluster.kill(cluster.seats("shop")[0])
                again = cluster.insist("shop", "POST", "/transfer", TRANSFER, key)
                self.assertEqual((again.body, again.headers["Idempotent-Replayed"]), (reply.body, "true"))
                cluster.up()
        cluster.run("stop", "shop", "--yes")
        cluster.run("restore", "copy", cluster.folder / "load.backup")
        self.assertEqual(cluster.insist("copy", "GET", "/total").json["total"], 50 * 10**6)
        self.verify()
