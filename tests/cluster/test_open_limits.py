"""Open bugs and standing limits of the README's known issues that belong to no larger group."""

import time

from harness import BUILD, ClusterTest, fresh_key, request
from open_bugs import demand, open_bug

SAVE = {"Prefer": "respond-async"}


class Limits(ClusterTest):
    def setUp(self):
        self.start(hosts=3)

    @open_bug
    def test_an_output_leaves_when_its_second_copy_arrives(self):
        """By default it waits for its deadline, or its time would show the hosts' pace."""
        self.cluster.deploy("shop", "payments", "--deadline=500ms", "--grace=600ms")
        waits = []
        for _ in range(3):
            began = time.monotonic()
            self.cluster.insist("shop", "GET", "/total")
            waits.append(time.monotonic() - began)
        demand(min(waits) < 0.5, f"the quickest reply took {min(waits):.2f} s")

    @open_bug
    def test_a_bad_request_costs_a_concurrent_server_only_that_request(self):
        """This server reads the first request, answers the second, and then crashes on the first."""
        url = self.cluster.report("deploy", "shop", BUILD / "tests/unit/guest/replica/server.wasm", "--listen",
                                  "--env=STYLE=close", "--env=SCRIPT=ar1ar2s2s1")["url"]
        for path in ("/crash", "/count"):
            self.assertIn(request("GET", url + path, headers=fresh_key() | SAVE).status, (200, 202))
        status = request("GET", url + "/count").status
        self.assertIn(status, (200, 503))
        demand(status == 200, "the guest is held")
