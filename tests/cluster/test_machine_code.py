"""Hosts that run guests as machine code, beside hosts that interpret them."""

import pathlib
import platform
import unittest

import faults
from harness import ClusterTest, wait_until, wasm


@unittest.skipUnless(platform.machine() == "x86_64", "machine code is for x86-64")
class Mixed(ClusterTest):
    def start_mixed(self, compiling, interpreting):
        """The first hosts compile."""
        cluster = self.start(hosts=compiling + interpreting)
        cluster.kill(*(f"h{number + 1}" for number in range(compiling)))
        cluster.up(machine_code=True)
        return cluster

    def code_mappings(self, host):
        lines = pathlib.Path(f"/proc/{self.cluster.pid(host)}/maps").read_text("utf-8").splitlines()
        self.assertFalse([line for line in lines if line.split()[1].startswith("rwx")])
        return [line.split()[1] for line in lines if "tercet-machine-code" in line]

    def await_compiled(self, *hosts):
        wait_until("they have compiled", lambda: all(map(self.code_mappings, hosts)))

    def assert_no_divergence(self):
        self.assertEqual({guest["divergences"] for guest in self.cluster.status()["guests"]}, {0})

    def test_seats_of_both_engines_vote_together_and_take_each_others_snapshots(self):
        cluster = self.start_mixed(2, 1)
        self.start_load(["h1,h2,h3"])
        self.await_compiled("h1", "h2")
        self.assertEqual(self.code_mappings("h3"), [])
        self.load.await_replies(count=500)
        cluster.run("backup", "load-1", cluster.folder / "backup")  # All three hash a checkpoint.
        self.load.await_replies()
        self.assert_no_divergence()

        cluster.kill("h3")
        cluster.up()
        self.await_compiled("h3")
        cluster.await_whole()
        cluster.kill("h1")
        cluster.up(machine_code="false")
        cluster.await_whole()
        self.load.await_replies()
        cluster.run("backup", "load-1", cluster.folder / "later")
        self.assertEqual(self.code_mappings("h1"), [])
        self.verify()
        self.assert_no_divergence()

    def test_a_guest_that_asks_for_it_has_a_faster_clock_and_only_such_hosts(self):
        cluster = self.start_mixed(4, 3)
        compiling = {"h1", "h2", "h3", "h4"}
        cluster.deploy("shop", "payments", "--machine-code")
        self.assertEqual(cluster.report("usage", "shop")["mips"], 1664)
        lost = cluster.seats("shop")[0]
        self.assertLess(set(cluster.seats("shop")), compiling)
        with faults.killed(cluster, lost):
            wait_until("it is replaced", lambda: lost not in cluster.seats("shop"))
            self.assertEqual(set(cluster.seats("shop")), compiling - {lost})

    def test_with_too_few_such_hosts_it_is_refused_but_can_be_restored_as_interpreted(self):
        cluster = self.start(hosts=3, machine_code=True)
        cluster.deploy("shop", "payments", "--machine-code")
        self.await_compiled("h1")
        self.assertEqual(self.code_mappings("h1"), ["r-xp"])
        cluster.run("backup", "shop", cluster.folder / "backup")
        cluster.run("stop", "shop", "--yes")
        wait_until("the code is freed", lambda: not self.code_mappings("h1"))

        cluster.kill("h3")
        cluster.up(machine_code="false")
        for words in (["deploy", "copy", wasm("payments"), "--machine-code"],
                      ["deploy", "copy", wasm("payments"), "--machine-code", "--on", "h1,h2,h3"],
                      ["restore", "copy", cluster.folder / "backup"]):
            self.assertRefused(cluster.run(*words, check=False), "--machine-code")
        cluster.run("restore", "copy", cluster.folder / "backup", "--interpreted")
        self.assertEqual(cluster.report("usage", "copy")["mips"], 832)
