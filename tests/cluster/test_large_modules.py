"""Large modules are deployed, shared and failed over, under load."""

import modules
from harness import ClusterTest, wait_until, wasm


class LargeModules(ClusterTest):
    def write_module(self, size):
        path = self.cluster.folder / f"payments-{size}.wasm"
        path.write_bytes(modules.enlarged(wasm("payments").read_bytes(), size))
        return path

    def modules_on(self, host):
        return self.cluster.metrics(host)["tercet_host_modules"]

    def test_the_largest_runs_and_a_larger_one_is_refused(self):
        self.start(hosts=3)
        too_large = self.cluster.run("deploy", "shop", self.write_module(65 << 20), check=False)
        self.assertRefused(too_large, "64 MiB")
        self.cluster.run("deploy", "shop", self.write_module(63 << 20))
        transfer = '{"from":1,"to":2,"amount":3}'
        self.assertEqual(self.cluster.insist("shop", "POST", "/transfer", transfer).json["seq"], 1)

    def test_one_that_is_large_only_by_its_debugging_sections_has_a_fourth_replica(self):
        self.start(hosts=4)
        path = self.cluster.folder / "padded.wasm"
        path.write_bytes(modules.padded(wasm("payments").read_bytes(), 17 << 20))
        self.cluster.run("deploy", "shop", path)
        self.assertNotEqual(self.cluster.guest("shop")["standby_state"], "unneeded")
        wait_until("it has four", lambda: self.cluster.guest("shop")["standby_state"] == "ready")

    def test_replicas_share_a_module_which_goes_with_the_last_of_them(self):
        self.start(hosts=5)
        module = self.write_module(1 << 20)
        for name, hosts in (("one", "h1,h2,h3"), ("two", "h1,h4,h5")):
            self.cluster.run("deploy", name, module, "--on", hosts)
        self.assertEqual(self.modules_on("h1"), 1)
        self.cluster.run("stop", "one", "--yes")
        wait_until("h2 has dropped it", lambda: self.modules_on("h2") == 0)
        self.assertEqual(self.modules_on("h1"), 1)

    def test_the_host_that_takes_over_has_the_module_already(self):
        self.start(hosts=8)
        self.start_load(["h1,h2,h3"], module=self.write_module(8 << 20))
        for _ in range(2):
            seats = self.cluster.seats("load-1")
            spares = set(self.cluster.ids("h")) - self.cluster.ended - set(seats)
            ready = wait_until("a standby is ready",
                               lambda among=spares: set(filter(self.modules_on, among)))
            self.cluster.kill(seats[0])
            self.load.await_replies()
            self.cluster.await_whole()
            self.assertLessEqual(set(self.cluster.seats("load-1")) - set(seats), ready)
        self.verify()
