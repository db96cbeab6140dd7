"""A gateway fails under verified load, and while a guest is calling the outside."""

import faults
from harness import ClusterTest, Outside, fresh_key, wait_until
from marks import quiet

# The 2 s that a failover may take, and the time for which the bench waits on a silent gateway.
LONGEST_STALL_MS = 2000 + 500


@quiet
class UnderLoad(ClusterTest):
    def setUp(self):
        self.start(hosts=7, gateways=2)
        self.start_load(["h1,h2,h3", "h1,h4,h5"], "--gateway=g1", rate=300)

    def fail_over(self, fault):
        with fault:
            self.load.await_replies(["g2"])
        bench, _ = self.verify()
        self.assertLess(bench["longest_stall_ms"], LONGEST_STALL_MS)

    def test_a_killed_gateway_is_succeeded(self):
        self.fail_over(faults.killed(self.cluster, "g1"))

    def test_a_paused_gateway_is_succeeded_and_does_no_harm_when_it_wakes(self):
        self.fail_over(faults.paused(self.cluster, "g1"))

    def test_a_gateway_that_is_cut_off_is_succeeded(self):
        self.fail_over(faults.cut_off(self.cluster, "g1"))

    def test_a_gateway_that_reaches_its_hosts_but_does_not_know_it_is_deposed_is_fenced(self):
        with faults.injected(self.cluster, ["g1"], cut_etcd=True):
            with faults.injected(self.cluster, ["c1"], cut_in=True, peers=["g1"]):
                wait_until("g2 has the guests", lambda: all(
                    (guest["gateway"], guest["state"]) == ("g2", "serving")
                    for guest in self.cluster.status()["guests"]))
                self.load.await_replies(["g2"])
        self.verify()


@quiet
class WithOthers(ClusterTest):
    def test_a_gateway_that_is_lost_with_the_leader_and_an_archiver_is_succeeded_as_soon(self):
        cluster = self.start(hosts=7, gateways=2, controllers=2)
        self.start_load(["h1,h2,h3", "h1,h4,h5"], "--gateway=g1", "--archive=all", rate=300)
        with faults.killed(cluster, "g1", cluster.leader(), "a1"):
            self.load.await_replies(["g2"])
        bench, _ = self.verify()
        self.assertLess(bench["longest_stall_ms"], LONGEST_STALL_MS)


class Growing(ClusterTest):
    def test_a_gateway_that_is_added_comes_to_carry_its_share(self):
        self.start(hosts=7)
        self.start_load(["h1,h2,h3", "h1,h4,h5", "h1,h6,h7", "h2,h4,h6"], rate=400)
        self.cluster.up(gateways=2)
        wait_until("each has two guests", lambda: all(
            gateway["guests"] == 2 for gateway in self.cluster.status()["gateways"]))
        self.verify()


class OutboundCalls(ClusterTest):
    CHARGE = {"card": 4242, "amount": 250}

    def setUp(self):
        self.start(hosts=3, gateways=2)
        self.calls = []
        self.issuer = self.enterContext(Outside(is_held=self.note_call))

    def note_call(self, _, key, body):
        """Holds every call."""
        self.calls.append((key, body))
        return True

    def deploy_checkout(self, *flags):
        self.cluster.deploy("till", "checkout", f"--env=ISSUER_URL={self.issuer.origin}/approve",
                            "--env=TIMEOUT_MS=50000", "--gateway=g1", *flags)

    def test_a_call_is_repeated_with_its_key_after_a_failover_and_counts_once(self):
        self.deploy_checkout("--allow-call", self.issuer.origin, "--idempotent-origin", self.issuer.origin)
        key = fresh_key()
        self.cluster.insist("till", "POST", "/charge", self.CHARGE, key | {"Prefer": "respond-async"})
        wait_until("the issuer is called", lambda: self.calls)
        self.cluster.kill("g1")
        wait_until("the issuer is called again", lambda: len(self.calls) == 2)
        self.issuer.answering.set()

        reply = self.cluster.insist("till", "POST", "/charge", self.CHARGE, key)
        self.assertEqual((reply.status, reply.json["outcome"]), (200, "approved"))
        self.assertEqual(self.cluster.insist("till", "GET", "/approved").json["approved"], 250)
        first, second = self.calls
        self.assertEqual(first, second)

        self.cluster.insist("till", "POST", "/charge", self.CHARGE)
        self.assertEqual(len(self.calls), 3)
        self.assertNotEqual(self.calls[2][0], first[0])

    def test_a_call_to_an_origin_that_was_not_allowed_never_leaves(self):
        self.deploy_checkout()
        self.assertEqual(self.cluster.insist("till", "POST", "/charge", self.CHARGE).status, 502)
        self.assertEqual(self.calls, [])


class Dedicated(ClusterTest):
    def whereabouts(self, name):
        guest = self.cluster.guest(name)
        return guest["gateway"], guest["state"], guest["displaced"]

    def test_a_tenants_gateway_serves_it_alone_and_a_failover_to_a_shared_one_is_shown(self):
        self.start(hosts=7, gateway_for="bank")
        self.deploy("vault", "payments", "--tenant=bank")
        self.deploy("shop", "payments", "--tenant=acme")
        self.assertEqual(self.whereabouts("vault"), ("g2", "serving", False))
        self.assertEqual(self.whereabouts("shop"), ("g1", "serving", False))
        self.assertRefused(self.cluster.run("move", "shop", "g2", check=False),
                           "dedicated")

        self.cluster.kill("g2")
        wait_until("it fails over", lambda: self.whereabouts("vault") == ("g1", "serving", True))
        self.assertIn("vault shares gateway g1", self.cluster.run("status").stdout)
        self.cluster.up()
        wait_until("it is back", lambda: self.whereabouts("vault") == ("g2", "serving", False))
        self.assertEqual(self.cluster.insist("vault", "GET", "/total").status, 200)
