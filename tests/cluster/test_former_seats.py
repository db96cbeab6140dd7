"""etcd is restored from an old copy while every host that knows better is switched off."""

import contextlib
import pathlib
import shutil
import subprocess

import faults
from harness import ClusterTest, request, wait_until

TRANSFER = {"from": 0, "to": 1, "amount": 7}


class FormerSeats(ClusterTest):
    def command_of(self, node):
        return pathlib.Path(f"/proc/{self.cluster.pid(node)}/cmdline").read_text().split("\0")[:-1]

    def start_alone(self, node, command):
        """`up` would start every node."""
        with (self.cluster.folder / "logs" / f"{node}.log").open("a") as log:
            process = self.enterContext(subprocess.Popen(command, stdout=log, stderr=log))
        self.addCleanup(process.kill)
        return process

    def test_they_serve_no_old_ledger_under_an_old_etcd_while_the_seats_are_off(self):
        cluster = self.start(hosts=6, gateways=1)
        data, copy = cluster.folder / "etcd", cluster.folder / "old"
        url = cluster.deploy("shop", "payments", "--on", "h1,h2,h3")
        cluster.insist("shop", "POST", "/transfer", TRANSFER)
        cluster.kill("e1")
        shutil.copytree(data, copy)
        cluster.up()
        cluster.await_whole()
        commands = {node: self.command_of(node) for node in cluster.ids("")}

        # These two miss the word to delete, so together they hold a whole, stale ledger.
        with faults.paused(cluster, "c1"):  # Or h2 might live to hear that h1 is replaced.
            cluster.kill("h1", "h2")
        wait_until("they are replaced", lambda: not {"h1", "h2"} & set(cluster.seats("shop")))
        cluster.run("drain", "h3")
        wait_until("h3 has forgotten the guest", lambda: not list(cluster.data_dir("h3").glob("snapshot-*")))
        confirmed = cluster.insist("shop", "POST", "/transfer", TRANSFER).json["to_balance"]
        witnesses = {"h4", "h5", "h6"}
        self.assertEqual(set(cluster.seats("shop")), witnesses)

        cluster.down()
        data.rename(cluster.folder / "newest")
        copy.rename(data)
        started = [self.start_alone(node, commands[node]) for node in sorted(commands.keys() - witnesses)]

        def is_refused_with_a_reason():
            with contextlib.suppress(OSError):
                self.assertNotEqual(request("GET", url + "/balance/1").status, 200)
            return "older than its archive" in cluster.run("status", "--json", check=False).stdout
        wait_until("it says why it does not serve", is_refused_with_a_reason)
        self.assertProblem(request("GET", url + "/balance/1"), 503)

        for process in started:
            process.kill()
            process.wait()
        shutil.rmtree(data)
        (cluster.folder / "newest").rename(data)
        cluster.up()
        self.assertEqual(cluster.insist("shop", "GET", "/balance/1").json["balance"], confirmed)
