"""`tercet cp`, `ls` and `rm`."""

import concurrent.futures
import json
import random

from harness import ClusterTest, request, tercet, wait_until

MIB = 1 << 20


class CopyingFiles(ClusterTest):
    def local(self, name, size):
        path = self.cluster.folder / name
        path.write_bytes(random.randbytes(size))
        return path

    def assertHolds(self, remote, local):
        copy = self.cluster.folder / "copy"
        self.cluster.run("cp", remote, copy)
        self.assertTrue(copy.read_bytes() == local.read_bytes())

    def test_files_go_in_and_out_and_one_that_does_not_fit_leaves_the_old(self):
        cluster = self.start(hosts=3)
        cluster.deploy("shop", "mirror", "--data-mib=4")
        for name, size in (("empty", 0), ("rates", 3 * MIB)):
            sent = self.local(name, size)
            cluster.run("cp", sent, "shop:/data/")
            self.assertHolds(f"shop:{name}", sent)
        self.assertRefused(cluster.run("cp", self.local("more", 2 * MIB), "shop:rates", check=False), "does not fit")
        self.assertHolds("shop:/data/rates", sent)
        cluster.run("rm", "shop:empty")
        self.assertEqual(cluster.report("ls", "shop"), [{"name": "rates", "type": "file", "size": 3 * MIB}])
        for target, words in (("shop:tercet.store", "store's own"), ("shop:/etc/x", "only the folder /data"),
                              ("shop:no/folder", "no such file"), ("elsewhere", "NAME:PATH")):
            self.assertRefused(cluster.run("cp", sent, target, check=False), words)

    def test_only_its_tenant_and_the_operator_may(self):
        cluster = self.start(hosts=5)
        tickets = {}
        for tenant in ("ann", "bob"):
            cluster.run("token", tenant, "--out", cluster.folder / tenant)
            url = cluster.deploy(f"{tenant}s", "mirror", "--tenant", tenant)
            tickets[tenant] = cluster.admin(cluster.leader(), "GET", f"/v1/guests/{tenant}s/file-ticket?list=2e").json
        tercet("cp", self.local("rates", 10), "bobs:", "--cluster", cluster.folder / "bob")
        self.assertRefused(tercet("ls", "bobs", "--cluster", cluster.folder / "ann", check=False), "no guest")
        made, signature = tickets["bob"]["ticket"].split(".")
        for token in (None, tickets["ann"]["ticket"], f"{int(made) + 1}.{signature}",
                      json.loads((cluster.folder / "ann").read_text())["token"]):
            self.assertProblem(request("POST", tickets["bob"]["url"], b"x", token=token), 401)
        self.assertProblem(request("POST", tickets["bob"]["url"], b"x", token=tickets["bob"]["ticket"]), 403)
        self.assertEqual(request("GET", url + "/echo").headers["X-Count"], "1")

    def test_a_ticket_allows_one_operation_on_one_path(self):
        cluster = self.start(hosts=3)
        cluster.deploy("shop", "mirror")
        for name in ("rates", "cards"):
            cluster.run("cp", self.local(name, 10), "shop:")
        self.assertIn("write ./cards", cluster.run("history").stdout)
        for query in ("", "?raed=00"):
            self.assertProblem(cluster.admin("c1", "GET", f"/v1/guests/shop/file-ticket{query}"), 400)
        given = cluster.admin("c1", "GET", f"/v1/guests/shop/file-ticket?read={b'rates'.hex()}").json
        read, remove = 1, 3

        def order(kind, path, ticket=given["ticket"]):
            return request("POST", given["url"], bytes([kind, len(path)]) + path + b"\0\0\5\0", token=ticket).status

        self.assertEqual([order(read, b"rates"), order(read, b"cards"), order(remove, b"rates")], [200, 403, 403])
        for altered in (given["ticket"].replace("read", "remove"), given["ticket"].partition("~")[0]):
            self.assertEqual(order(remove, b"rates", altered), 401)

    def test_a_long_copy_outlasts_a_host_and_its_gateway(self):
        cluster = self.start(hosts=4, gateways=2)
        cluster.deploy("shop", "mirror", "--gateway=g1")
        sent, seat = self.local("ledger", 24 * MIB), cluster.seats("shop")[0]
        with concurrent.futures.ThreadPoolExecutor() as pool:
            copying = pool.submit(cluster.run, "cp", sent, "shop:ledger")
            wait_until("some pieces are in",
                       lambda: cluster.metrics("g1").get('tercet_guest_replies_total{guest="shop"}', 0) > 4)
            cluster.kill("g1", seat)
        copying.result()
        self.assertHolds("shop:ledger", sent)
