"""Guests depend on most of three archivers, and the status says how to end any wait for them."""

import re
import shutil

import faults
from going_back import GoingBack
from harness import fresh_key, request, wait_until
from sites import SiteTest
from tills import PAYMENT


class QuorumTest(SiteTest):
    def await_advice(self, pattern):
        return wait_until(f"the status says {pattern}",
                          lambda: re.search(pattern, self.cluster.run("status", check=False).stdout))


class Outages(QuorumTest):
    def test_payments_are_refused_with_the_reason_once_the_archive_is_far_behind(self):
        url = self.start(hosts=3).deploy("till")
        self.pay()
        self.end("a1", "a2")
        self.assertEqual(self.pay(), 2)

        def refusal():
            reply = request("POST", url + "/transfer", PAYMENT, fresh_key())
            return reply if b"archive" in reply.body else None
        self.assertProblem(wait_until("a payment is refused", refusal), 503)
        self.await_advice("Guests wait for most of the archivers.* Start a1 and a2")
        wait_until("the guest says why", lambda: self.cluster.guest("till")["archive"]["wait"] == "lag")
        self.launch("a1", "a2")
        self.assertGreater(self.pay(), 2)

    def test_one_that_restarts_beside_a_lost_one_counts_after_the_command_that_the_status_names(self):
        cluster = self.start(hosts=3)
        cluster.deploy("till", "payments", "--archive=all")
        self.assertEqual(self.pay(), 1)
        self.end("a3", "g1")
        self.launch("a1", "g1")
        wait_until("the guest waits", lambda: cluster.guest("till")["archive"]["wait"] == "no_quorum")
        cluster.run(*self.await_advice("a1 has started.* `tercet (forget a3[^`]*)`")[1].split())
        self.assertEqual(self.pay(), 2)

    def test_neither_a_drain_nor_a_roll_restarts_an_archiver_whose_peer_is_down(self):
        cluster = self.start(hosts=6, machines=6)
        self.end("a3")
        self.await_down("a3")
        machine = cluster.nodes["a1"]["machine"]
        self.assertRefused(cluster.run("drain", "--machine", machine, check=False), "a1", "a3 is down")
        self.assertEqual({host["state"] for host in cluster.status()["hosts"]}, {"up"})
        self.assertRefused(cluster.run("roll", "--machine", machine, "--run=false", "--patience=1s", check=False),
                           "a3 is down")
        cluster.run("drain", "--machine=m5")


class LoneArchivers(GoingBack, QuorumTest):
    def restart_without_the_archiver(self, name, hosts=("h1", "h2", "h3")):
        self.launch("e1", "c1", "g1", *hosts)
        wait_until("it is judged", lambda: (guest := self.cluster.guest(name))["state"] == "serving"
                   or guest["archive"]["wait"] == "no_quorum" and "`tercet archiver`" in guest["reason"])
        self.assertProblem(request("GET", self.cluster.guest(name)["url"]), 503)

    def test_losing_it_with_a_gateway_and_a_host_costs_no_service(self):
        self.start(hosts=3, gateways=1, archivers=1).deploy("till")
        self.assertEqual(self.pay(), 1)
        self.cluster.await_whole()
        self.end("a1", "g1", "h1")
        self.launch("h1", "g1")
        self.assertEqual(self.pay(), 2)

    def test_old_disks_answer_nothing_while_it_is_down(self):
        cluster, key = self.start(hosts=3, gateways=1, archivers=1), fresh_key()
        self.open_shop("shop")
        cluster.down()
        self.keep("etcd", "hosts")
        cluster.up()
        self.assertEqual(self.charge(1, key).status, 200)
        cluster.down()
        self.put_back("etcd", "hosts")
        self.restart_without_the_archiver("shop")
        self.launch("a1")
        self.await_reason("shop", "older than its archive")
        cluster.run("recover", "shop", "--force")
        self.assertEqual(self.charge(1, key).headers["Idempotent-Replayed"], "true")
        self.assertEqual(len(self.bank.keys[1]), 1)

    def test_former_seats_that_never_restarted_answer_nothing_under_an_old_etcd_while_it_is_down(self):
        cluster = self.start(hosts=6, machines=6, gateways=1, archivers=1)
        cluster.deploy("till", "payments", "--on", "h1,h2,h3")
        self.assertEqual(self.pay(), 1)
        self.end("c1", "e1")
        self.keep("etcd")
        with faults.cut_off(cluster, "h1", "h2"):
            self.launch("e1", "c1", "h4")
            wait_until("they are replaced", lambda: not {"h1", "h2"} & set(cluster.seats("till")))
            self.assertEqual(self.pay(), 2)
            self.await_archived()
            self.end("e1", "c1", "g1", "a1", "h3", "h4", "h5", "h6")
            self.put_back("etcd")
            self.wipe("hosts/h4")
        self.restart_without_the_archiver("till", ["h4"])
        self.launch("a1")
        self.await_reason("till", "older than its archive")

    def test_an_empty_folder_ends_the_wait_if_its_own_is_lost(self):
        self.start(hosts=3, gateways=1, archivers=1).deploy("till")
        self.assertEqual(self.pay(), 1)
        self.cluster.down()
        self.wipe("archive/a1")
        self.restart_without_the_archiver("till")
        self.launch("a1")
        self.assertEqual(self.pay(), 2)


class Members(QuorumTest):
    def test_a_lone_archiver_is_told_to_get_two_more_which_then_keep_its_guests(self):
        cluster = self.start(hosts=5, archivers=1)
        cluster.deploy("till")
        self.assertEqual(self.pay(), 1)
        cluster.run("stop", "till", "--yes")
        self.open_shop("shop")
        cluster.run("restore", "shop", "--from-archive", "--replace")
        self.await_advice("a1 is alone.* `tercet up --archivers 3`")

        cluster.up(archivers=3)
        self.await_archived()
        wait_until("they have all", lambda: all(
            each["guests"] == 2 and not each["refilling"] for each in cluster.status()["archivers"]))
        self.assertNotIn("alone", cluster.run("status").stdout)
        cluster.kill("a1")
        self.assertEqual(self.charge(1).status, 200)
        self.assertRestores(1)

    def test_the_last_of_three_does_not_pass_for_a_lone_archiver(self):
        self.start(hosts=3).deploy("till", "payments", "--archive=all")
        self.await_archived()
        self.end("a1")
        self.pay()
        self.lose_site()
        self.open_new_site()
        self.launch("a1", flags=["--set-size=1"])
        for lost in ("a2", "a3"):
            wait_until("it is forgotten", lambda lost=lost: not self.cluster.run(
                "forget", lost, "--force", check=False).returncode)
        self.await_advice("a1 counts only once it has met most of its set")
        self.assertRefused(self.restore())

    def test_a_fourth_disturbs_nothing_and_takes_the_place_of_one_that_is_forgotten(self):
        cluster = self.start(hosts=3, archivers=6)
        self.forget("a4", "a5", "a6")
        cluster.deploy("till", "payments", "--archive=all")
        self.end("a3")
        self.launch("a4", flags=["--set=set1"])
        self.await_advice("a4 does not count, since its set has more than 3")
        self.assertEqual(self.pay(), 1)
        self.forget("a3")
        wait_until("it has a4", lambda: "a4" in cluster.guest("till")["archive"]["archivers"])
        self.await_archived()
        self.end("a1")
        self.assertEqual(self.pay(), 2)

    def test_one_that_starts_on_a_copy_of_a_peers_folder_counts(self):
        cluster = self.start(hosts=3)
        cluster.deploy("till", "payments", "--archive=all")
        self.assertEqual(self.pay(), 1)
        wait_until("all count", self.do_all_count)
        cluster.kill("a1", "a2")
        shutil.rmtree(cluster.folder / "archive/a1")
        shutil.copytree(cluster.folder / "archive/a2", cluster.folder / "archive/a1")
        cluster.up()
        wait_until("all count", self.do_all_count)
        cluster.kill("a3")
        self.assertEqual(self.pay(), 2)

    def do_all_count(self):
        return all(each["counts"] and each["pid"] == self.cluster.pid(each["id"])
                   for each in self.cluster.status()["archivers"])


class InjectedFaults(QuorumTest):
    def test_a_cut_that_would_cut_nothing_is_refused(self):
        done = self.start(hosts=3).run("inject", "g1", "--cut=both", "--peer=a1", check=False)
        self.assertRefused(done, "into a1 with --peer g1")
