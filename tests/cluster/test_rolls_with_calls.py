"""A roll sends no open call again, even if the operator adds no new gateway first."""
from harness import fresh_key, wait_until
from shops import ShopTest
from test_rolling_upgrade import LAST_RELEASE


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
