"""Nodes that stop or are displaced, and commands that meet them on the way."""

import concurrent.futures
import http.client
import pathlib
import signal
import subprocess
import urllib.parse

from harness import PATIENCE, ClusterTest, is_running, wait_until


class Leaving(ClusterTest):
    def begin_a_request(self):
        """It keeps the gateway from ending for some seconds, since half of its body never comes."""
        link = http.client.HTTPConnection(urllib.parse.urlsplit(self.cluster.nodes["g1"]["url"]).netloc, timeout=PATIENCE)
        self.addCleanup(link.close)
        link.request("GET", "/health")
        link.getresponse().read()
        link.request("POST", "/g/shop/transfer", b"12345", {"Content-Length": "10"})
        return link

    def test_up_waits_for_a_gateway_that_stays_to_refuse_a_slow_request(self):
        cluster = self.start(hosts=3, gateways=1, controllers=1, archivers=0)
        link, old = self.begin_a_request(), cluster.pid("g1")
        cluster.ended.add("g1")
        cluster.send(signal.SIGTERM, "g1")
        wait_until("it has begun to stop", lambda: "stopping" in (cluster.folder / "logs/g1.log").read_text())
        cluster.up()
        self.assertNotEqual(cluster.pid("g1"), old)
        self.assertEqual(cluster.admin("g1", "GET", "/health").status, 200)
        refusal = link.getresponse()
        self.assertEqual((refusal.status, refusal.headers["Retry-After"]), (503, "1"))

    def test_sighup_stops_no_node(self):
        cluster = self.start(hosts=3, gateways=1, controllers=1, archivers=1)
        for node in ("g1", "h1", "c1", "a1"):
            cluster.send(signal.SIGHUP, node)
            log = cluster.folder / f"logs/{node}.log"
            wait_until(f"{node} says so", lambda log=log: "ignoring SIGHUP" in log.read_text())
            self.assertTrue(is_running(cluster.pid(node)))

    def test_a_node_ends_when_another_process_takes_its_id(self):
        cluster = self.start(hosts=3, gateways=1, controllers=1, archivers=0)

        def elsewhere(word, node):
            name, _, value = word.partition("=")
            if name in ("--listen", "--admin", "--proxy", "--relay"):
                return f"{name}={value.rpartition(':')[0]}:0"
            return f"{name}={cluster.folder}/second-{node}" if name == "--data-dir" else word

        for node in ("h1", "g1"):
            words = pathlib.Path(f"/proc/{cluster.pid(node)}/cmdline").read_text().split("\0")[:-1]
            with subprocess.Popen([elsewhere(word, node) for word in words], stderr=subprocess.DEVNULL) as twin:
                try:
                    cluster.await_exit(node)
                finally:
                    twin.kill()
            self.assertIn(f"has taken the id {node}", (cluster.folder / f"logs/{node}.log").read_text())
        cluster.up()
        self.assertEqual([node for node, view in cluster.nodes.items() if view["state"] == "down"], [])

    def test_a_roll_leaves_a_drain_that_the_operator_gave_meanwhile(self):
        cluster = self.start(hosts=4, machines=4, gateways=1, controllers=1, archivers=0)
        begun = cluster.folder / "begun"
        with concurrent.futures.ThreadPoolExecutor() as pool:
            roll = pool.submit(cluster.run, "roll", "--machine=m4", "--run",
                               f"touch {begun}; timeout 120 sh -c 'while [ -e {begun} ]; do sleep 0.1; done'")
            wait_until("its command runs", begun.exists)
            cluster.run("drain", "h4")
            cluster.kill("h4")
            cluster.up()
            begun.unlink()
            roll.result()
        # A roll asks like this if the operator's drain comes just after it has looked.
        cluster.await_register()
        self.assertEqual(cluster.admin("c1", "DELETE", "/v1/hosts/h4/drain?only=roll").status, 204)
        self.assertEqual([host["id"] for host in cluster.status()["hosts"] if host["state"] == "drained"], ["h4"])
