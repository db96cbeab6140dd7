"""A roll sends no open call again, even if the operator adds no new gateway first."""
from going_back import damage_between_leaders
from harness import fresh_key, wait_until
from shops import ShopTest
from test_rolling_upgrade import FORMAT4_RELEASE, LAST_RELEASE


class RollsWithCalls(ShopTest):
    def test_a_newer_controller_takes_the_lead(self):
        cluster = self.start(nodes_build=LAST_RELEASE, hosts=3, controllers=2)
        spare = "c2" if cluster.leader() == "c1" else "c1"
        cluster.kill(spare)
        cluster.up()
        wait_until("it leads", lambda: cluster.leader() == spare)

    def test_an_older_controller_never_follows_a_newer_while_another_is_up(self):
        cluster = self.start(nodes_build=LAST_RELEASE, hosts=3, controllers=3)
        cluster.kill("c1", "c2")
        cluster.up()
        wait_until("a newer one leads", lambda: cluster.leader() != "c3")
        log = cluster.folder / "logs/c3.log"
        terms = log.read_text().count("elected leader")
        for _ in range(6):
            cluster.kill(leader := cluster.leader())
            wait_until("another leads", lambda leader=leader: cluster.leader() != leader)
            cluster.up()
        self.assertEqual(log.read_text().count("elected leader"), terms)

    def test_a_guest_with_calls_waits_for_a_new_gateway(self):
        cluster = self.start(nodes_build=LAST_RELEASE, hosts=6, gateways=2)
        cluster.deploy("shop", "checkout", f"--env=ISSUER_URL={self.bank.origin}/", "--env=TIMEOUT_MS=60000",
                       "--allow-call", self.bank.origin, "--gateway=g1")
        cluster.deploy("quiet", "payments", "--gateway=g1")
        cluster.kill("c1")
        cluster.up()
        cluster.await_whole()
        cluster.kill("g1")
        wait_until("the guest without calls has moved", lambda: cluster.guest("quiet")["gateway"] == "g2")
        self.assertEqual(cluster.guest("shop")["gateway"], "g1")
        self.assertIn("open calls", cluster.guest("shop")["reason"])
        cluster.up()
        self.assertEqual(self.charge(1, fresh_key()).status, 200)

    def test_no_guest_goes_to_an_older_gateway_while_a_newer_is_up(self):
        cluster = self.start(nodes_build=FORMAT4_RELEASE, hosts=9, gateways=3)
        cluster.kill("c1", "g3")
        cluster.up()
        names = ["shop", "till", "kiosk"]
        for name in names:
            cluster.deploy(name, "payments", "--gateway=g1")
        cluster.kill("g1")
        wait_until("all have moved", lambda: all(cluster.guest(name)["gateway"] != "g1" for name in names))
        self.assertEqual({cluster.guest(name)["gateway"] for name in names}, {"g3"})

    def hold_a_call_at_an_old_gateway(self):
        """Under a new controller."""
        cluster = self.start(nodes_build=LAST_RELEASE, hosts=6, gateways=1)
        self.open_shop("shop", bank_honours_keys=False)
        cluster.deploy("quiet")
        cluster.kill("c1")
        cluster.up()
        cluster.await_whole()
        self.bank.held.add(1)
        self.charge(1, fresh_key() | {"Prefer": "respond-async"})
        wait_until("the bank has the call", lambda: self.bank.arrivals)
        return cluster

    def restart_the_old_gateway(self):
        self.cluster.kill("g1")
        self.cluster.up(nodes_build=LAST_RELEASE)
        self.assertEqual(self.cluster.insist("quiet", "GET", "/total").status, 200)

    def assert_a_new_gateway_repeats_nothing(self, *repair):
        self.cluster.kill("g1")
        self.cluster.up()
        if repair:
            self.cluster.run(*repair)
        self.bank.answering.set()
        self.assertEqual(self.charge(2).status, 200)
        self.assertEqual(self.bank.arrivals, [1, 2])

    def test_a_gateway_that_restarts_without_an_upgrade_repeats_no_call(self):
        self.hold_a_call_at_an_old_gateway()
        self.restart_the_old_gateway()
        self.assertIn("open calls", self.cluster.guest("shop")["reason"])
        self.assert_a_new_gateway_repeats_nothing()

    def test_no_move_gives_a_guest_with_calls_to_such_a_gateway(self):
        cluster = self.hold_a_call_at_an_old_gateway()
        self.restart_the_old_gateway()
        self.assertRefused(cluster.run("move", "shop", "g1", check=False), "open calls")
        self.assert_a_new_gateway_repeats_nothing()

    def test_a_roll_restarts_no_gateway_with_guests_until_a_newer_controller_is_up(self):
        cluster = self.start(nodes_build=LAST_RELEASE, hosts=4, machines=4, gateways=2, controllers=2)
        self.open_shop("shop", "--gateway=g1", bank_honours_keys=False)
        roll = ("roll", "--run=false {machine}")
        self.assertRefused(cluster.run(*roll, "--machine=m1", check=False), "controllers first")
        self.assertRefused(cluster.run(*roll, check=False), "`false m2` failed")
        cluster.run("drain", "--machine=m2", "--undo")
        cluster.kill("c2")
        cluster.up()
        wait_until("it leads", lambda: cluster.leader() == "c2")
        self.assertRefused(cluster.run(*roll, check=False), "`false m1` failed")

    def test_a_quarantined_guest_is_repaired_only_onto_a_new_gateway(self):
        cluster = self.hold_a_call_at_an_old_gateway()
        damage_between_leaders(cluster, "/tercet/state/routes/guests/shop")
        reply = cluster.admin("c1", "POST", "/v1/rebuild", {"guest": "shop"})
        self.assertProblem(reply, 503)
        self.assertIn("open calls", reply.json["detail"])
        self.assert_a_new_gateway_repeats_nothing("rebuild", "shop")
