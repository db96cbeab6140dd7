"""Open bugs of the operator's commands."""

from going_back import GoingBack, etcd_for
from harness import tercet, wait_until, wasm
from open_bugs import demand, open_bug
from test_rolling_upgrade import LAST_RELEASE


class Operator(GoingBack):
    @open_bug
    def test_no_stale_ledger_serves_while_every_node_that_knows_better_is_away(self):
        cluster = self.start(hosts=6, machines=6, archivers=1)
        cluster.deploy("shop", "payments", "--on=h1,h2,h3")
        transfer = ("shop", "POST", "/transfer", {"from": 0, "to": 1, "amount": 1})
        cluster.insist(*transfer)
        self.copy("etcd", "controllers")
        cluster.kill("h1", "h2")
        wait_until("they are replaced", lambda: not {"h1", "h2"} & set(cluster.seats("shop")))
        cluster.run("drain", "h3")
        self.assertEqual(cluster.insist(*transfer).json["seq"], 2)
        cluster.down()
        self.put_back("etcd", "controllers")
        self.wipe("hosts/h4", "hosts/h5", "hosts/h6", "archive/a1")  # They stay away, in that their disks do.
        cluster.up()
        wait_until("it is judged", lambda: cluster.guest("shop")["state"] == "serving" or "older" in cluster.guest("shop")["reason"])
        demand(cluster.guest("shop")["state"] != "serving", "it serves with one of two payments")

    @open_bug
    def test_etcd_refuses_a_revoked_gateway(self):
        cluster = self.start(hosts=3, gateways=2)
        cluster.ended.add("g2")
        cluster.run("revoke", "g2")
        demand(not etcd_for(cluster, "g2").write("/example", "1"), "etcd took its write")

    @open_bug
    def test_a_guest_of_format_3_takes_a_secret_after_an_upgrade(self):
        cluster = self.start(nodes_build=LAST_RELEASE, hosts=3)
        cluster.deploy("shop")
        cluster.down()
        cluster.up()
        wait_until("the format rises", lambda: cluster.guest("shop")["format"] > 3)
        cluster.run("upgrade", "shop", wasm("payments"))
        done = tercet("secret", "set", "shop", "bank", "--cluster", cluster.file, input="example", check=False)
        demand(done.returncode == 0, done.stderr)
