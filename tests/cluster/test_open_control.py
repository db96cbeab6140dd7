"""Open bugs of nodes that have not heard what the rest of the cluster has decided."""

import pathlib
import shutil
import subprocess

from harness import ClusterTest, wait_until
from open_bugs import demand, open_bug

TRANSFER = {"from": 0, "to": 1, "amount": 7}


class OpenBugs(ClusterTest):
    def command_of(self, node):
        return pathlib.Path(f"/proc/{self.cluster.pid(node)}/cmdline").read_text().split("\0")[:-1]

    def start_alone(self, node, command):
        """`up` would start every node."""
        with (self.cluster.folder / "logs" / f"{node}.log").open("a") as log:
            process = self.enterContext(subprocess.Popen(command, stdout=log, stderr=log))
        self.addCleanup(process.kill)

    @open_bug
    def test_former_seats_serve_no_old_ledger_under_an_old_etcd_while_the_seats_are_off(self):
        cluster = self.start(hosts=6, gateways=1)
        data, copy = cluster.folder / "etcd", cluster.folder / "old"
        cluster.deploy("shop", "payments", "--on", "h1,h2,h3")
        cluster.insist("shop", "POST", "/transfer", TRANSFER)
        cluster.kill("e1")
        shutil.copytree(data, copy)
        cluster.up()
        cluster.await_whole()
        commands = {node: self.command_of(node) for node in cluster.ids("")}

        # These two miss the word to delete, so together they hold a whole, stale ledger.
        cluster.kill("h1", "h2")
        wait_until("they are replaced", lambda: not {"h1", "h2"} & set(cluster.seats("shop")))
        cluster.run("drain", "h3")
        wait_until("h3 has forgotten the guest", lambda: not list(cluster.data_dir("h3").glob("snapshot-*")))
        confirmed = cluster.insist("shop", "POST", "/transfer", TRANSFER).json["to_balance"]
        witnesses = {"h4", "h5", "h6"}
        self.assertEqual(set(cluster.seats("shop")), witnesses)

        cluster.down()
        shutil.rmtree(data)
        copy.rename(data)
        for node in sorted(commands.keys() - witnesses):
            self.start_alone(node, commands[node])
        balance = cluster.insist("shop", "GET", "/balance/1").json["balance"]
        demand(balance == confirmed, f"the balance is {balance}, and {confirmed} was confirmed")
