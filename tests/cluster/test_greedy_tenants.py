"""A tenant who keeps to its quota cannot make nodes hold or do more than that counts."""

import contextlib
import http.client
import json
import os
import pathlib
import re
import time

import modules
from harness import ClusterTest, Outside, request, wait_until, wasm
from marks import quiet

MIB = 1 << 20
SMALL = ("--memory-mib=4", "--data-mib=1", "--key-limit=1")


class Greed(ClusterTest):
    def mebibytes(self, node, figure):
        status = pathlib.Path(f"/proc/{self.cluster.pid(node)}/status").read_text()
        return int(re.search(rf"{figure}:\s*(\d+)", status)[1]) >> 10


class Documents(Outside.Handler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", str(MIB))
        self.end_headers()
        self.wfile.write(bytes(MIB))


class Fetching(Greed):
    """The guest keeps thousands of calls open, each for a document of 1 MiB."""

    def begin(self, *flags):
        self.start(hosts=3)
        outside = Outside(is_held=None)
        outside.RequestHandlerClass = Documents
        origin = self.enterContext(outside).origin
        self.cluster.deploy("greedy", "fetcher", f"--env=URL={origin}/", f"--allow-call={origin}",
                            *SMALL, *flags)
        self.cluster.insist("greedy", "POST", "/")

    def await_results(self, count):
        def outcomes():
            # Hosts that are all slow can have the leak meter delay every reply by 2 s.
            reply = self.cluster.insist("greedy", "GET", "/", timeout=10).json
            return reply["answered"] >= count and reply
        outcome = wait_until(f"{count} calls are answered", outcomes)
        self.assertEqual(outcome["failed"], 0)
        return outcome

    def test_results_come_at_the_allowance_and_the_rest_wait_outside_the_gateway(self):
        began = time.monotonic()
        self.begin("--bandwidth-mib=2")
        answered = self.await_results(6)["answered"]
        self.assertLessEqual(answered, 2 + 2 * (time.monotonic() - began))
        self.assertLess(self.mebibytes("g1", "VmHWM"), 200)

    def test_little_is_read_of_the_responses_that_wait(self):
        self.begin("--bandwidth-mib=2")
        self.await_results(12)
        self.assertLess(self.mebibytes("g1", "VmHWM"), 150)

    @quiet
    def test_results_that_the_guest_leaves_untaken_wait_outside_its_hosts_and_none_is_lost(self):
        # The allowance alone would let 64 of them in during the nap. The bound is 16 MiB, and what
        # comes until the gateway has heard of that.
        self.begin("--env=NAP_SECONDS=4")
        self.assertLess(self.await_results(50)["hoarded"], 40)

    @quiet
    def test_a_guest_wakes_from_its_nap_though_its_hosts_take_seconds_for_each_checkpoint(self):
        self.begin("--env=NAP_SECONDS=4")
        core = max(os.sched_getaffinity(0))
        for host in self.cluster.ids("h"):
            for thread in pathlib.Path(f"/proc/{self.cluster.pid(host)}/task").iterdir():
                os.sched_setaffinity(int(thread.name), {core})
        self.await_results(2)


class Upgrading(Greed):
    def test_hosts_free_the_module_that_an_upgrade_has_replaced_and_need_it_no_more(self):
        self.start(hosts=3)
        large = self.cluster.folder / "large.wasm"
        large.write_bytes(modules.enlarged(wasm("probe").read_bytes(), 16 * MIB))
        idle = self.mebibytes("h1", "VmRSS")
        self.cluster.run("deploy", "shop", large, *SMALL)
        taken = self.mebibytes("h1", "VmRSS") - idle
        self.cluster.run("upgrade", "shop", wasm("probe"))
        for host in self.cluster.ids("h"):
            wait_until(f"{host} has one module",
                       lambda host=host: self.cluster.metrics(host)["tercet_host_modules"] == 1)
        wait_until("h1 has given the memory back",
                   lambda: self.mebibytes("h1", "VmRSS") - idle < taken / 2)

        self.cluster.run("inject", "h1", "--corrupt", "shop")
        wait_until("its replica is rebuilt", lambda: self.cluster.guest("shop")["rebuilds"])
        self.cluster.await_whole()
        self.assertEqual(self.cluster.insist("shop", "GET", "/").status, 200)


class Asking(Greed):
    """The leader notices failures on the thread that reads these requests."""

    def setUp(self):
        self.start(hosts=3)
        file = self.cluster.folder / "mal.json"
        self.cluster.run("token", "mal", "--out", file)
        self.token = json.loads(file.read_text())["token"]
        self.url = self.cluster.nodes["c1"]["admin_url"]

    def announce(self, method, path, size, token):
        """Returns the status of a request whose body is never sent."""
        connection = http.client.HTTPConnection(self.url.partition("//")[2], timeout=10)
        with contextlib.closing(connection):
            connection.request(method, path, b"{", {"Authorization": f"Bearer {token}",
                                                    "Content-Length": str(size)})
            return connection.getresponse().status

    def test_a_large_body_is_not_even_read_unless_it_is_an_upload_with_a_token(self):
        for method, path in (("PUT", "/v1/guests/x/caller-token"), ("POST", "/v1/guests/x/backup"),
                             ("GET", "/v1/status"), ("POST", "/v1/rebuild"), ("PUT", "/nowhere")):
            self.assertEqual(self.announce(method, path, 64 * MIB, self.token), 413, path)
        self.assertEqual(self.announce("POST", "/v1/guests", 64 * MIB, "wrong"), 401)

    def test_long_json_is_not_parsed(self):
        for token, size in ((self.token, 20_000), (self.cluster.token, MIB)):
            self.assertProblem(request("PUT", self.url + "/v1/guests/x/caller-token", "[" * size,
                                       token=token), 413)

    def test_no_refusal_repeats_a_long_field(self):
        for size in (100_000, 4 * MIB):
            long = "x" * size
            for field in ({"timing": long}, {"allowed_calls": [long]}, {"host_name": long},
                          {"name": long}, {"data_path": long}):
                reply = request("POST", self.url + "/v1/guests", {"name": "a", "wasm": ""} | field,
                                token=self.token)
                self.assertIn(reply.status, (400, 403))
                self.assertLess(len(reply.body), 10_000, field.keys())
                self.assertEqual("too long" in reply.json["detail"], size > MIB)

    def test_uploads_are_read_at_a_limited_pace(self):
        began = time.monotonic()
        for _ in range(2):
            self.assertProblem(request("POST", self.url + "/v1/guests", bytes(49 * MIB),
                                       token=self.token), 400)
        self.assertGreater(time.monotonic() - began, 1.49)


class Holding(ClusterTest):
    def test_changes_of_a_hold_are_rationed_for_each_tenant(self):
        cluster = self.start(hosts=5)
        for tenant in ("ann", "bob"):
            cluster.run("token", tenant, "--out", cluster.folder / tenant)
            cluster.deploy(tenant, "payments", "--tenant", tenant)

        def change(tenant, method, topic):
            token = json.loads((cluster.folder / tenant).read_text())["token"]
            return request(method, f"{cluster.nodes['c1']['admin_url']}/v1/guests/{tenant}/{topic}", token=token).status

        began = time.monotonic()
        statuses = [change("ann", *verb) for verb in 20 * [("PUT", "drain"), ("DELETE", "review")]]
        self.assertLessEqual(statuses.count(204), 8 + 2 * (time.monotonic() - began))
        self.assertEqual((statuses[0], change("bob", "PUT", "drain")), (204, 204))
