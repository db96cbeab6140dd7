"""Open bugs of the operator's commands."""

from going_back import GoingBack
from harness import tercet, wait_until, wasm
from open_bugs import demand, open_bug
from test_rolling_upgrade import LAST_RELEASE


class Operator(GoingBack):
    @open_bug
    def test_nothing_is_deployed_before_a_rebuild_though_no_controller_has_its_disk(self):
        cluster = self.start(hosts=6, machines=6, archivers=0)
        cluster.deploy("shop", "payments", "--on=h1,h2,h3")
        cluster.kill("e1", "c1", *cluster.ids("h"))
        self.wipe("etcd", "controllers", "hosts/h4", "hosts/h5", "hosts/h6")
        tercet("up", "--dir", cluster.folder, "--detach", check=False)  # The hosts that have disks exit.
        wait_until("the others are up", lambda: {"h4", "h5", "h6"} <= {
            host["id"] for host in cluster.status()["hosts"] if host["state"] == "up"})
        done = cluster.run("deploy", "shop", wasm("payments"), check=False)
        demand("tercet rebuild" in done.stderr, f"the deployment says: {done.stdout}{done.stderr}")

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
