"""What one command prints, or a default sets up, works in the next command."""

import json
import os
from unittest import mock

from harness import PATIENCE, ClusterTest, tercet, wait_until, wasm
from inventories import Fleet


class FirstUse(ClusterTest):
    def tenant_file(self):
        file = self.cluster.folder / "ann.json"
        self.cluster.run("token", "ann", "--out", file)
        return file

    def test_files_are_reached_if_the_cluster_or_the_system_trusts_the_gateway(self):
        cluster = self.start(hosts=3, client_tls=True)
        ann = self.tenant_file()
        cluster.run("deploy", "shop", wasm("payments"), "--tenant=ann")
        tercet("ls", "shop:/data", "--cluster", ann)

        other = cluster.folder / "other"
        tercet("credentials", "--dir", other, "--node", "host:h1@m1")
        # Controllers on loopback use no TLS, so only the gateway's certificate is checked.
        ann.write_text(json.dumps(json.loads(ann.read_text()) | {"authority": (other / "ca.crt").read_text()}))
        with mock.patch.dict(os.environ, SSL_CERT_FILE=str(cluster.folder / "credentials/ca.crt")):
            tercet("ls", "shop:/data", "--cluster", ann)

    def test_the_leader_logs_why_a_tenant_found_no_room(self):
        cluster = self.start(hosts=3)
        cluster.deploy("shop")
        refused = tercet("deploy", "till", wasm("payments"), "--cluster", self.tenant_file(), check=False)
        self.assertRefused(refused, "ask the operator")
        self.assertNotIn("hosts", refused.stderr)
        log = cluster.folder / "logs/c1.log"
        wait_until("the reason is logged",
                   lambda: "no room for a guest of ann: cannot place till" in log.read_text())

    def test_a_machine_is_drained_by_the_name_that_the_status_prints(self):
        cluster = self.start(hosts=6, machines=6, zones=3)
        self.assertIn("z2/m2", cluster.run("status").stdout)
        self.assertRefused(cluster.run("drain", "--machine=z1/m2", check=False), "no machine")
        cluster.run("drain", "--machine=z2/m2", f"--wait={PATIENCE}")
        self.assertEqual([host["machine"] for host in cluster.status()["hosts"]
                          if host["state"].startswith("drain")], ["m2"])

    def test_a_rotation_of_an_inventorys_cluster_names_the_machines_folders(self):
        self.cluster = fleet = Fleet(3)
        self.addCleanup(self.close, fleet)
        fleet.write()
        fleet.start("m1", "m2", "m3")
        fleet.await_nodes()
        self.assertIn(f"Run `tercet fleet` again, and copy each folder in {fleet.folder}/machines",
                      tercet("rotate", "certificates", "--dir", fleet.folder).stdout)
