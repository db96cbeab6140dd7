"""What `tercet upgrade` may do to a guest's memory, and the options that say so."""

import concurrent.futures

from harness import BUILD, ClusterTest, fresh_key, request, wait_until

GUESTS = BUILD / "tests/unit/guest/replica"


class Memory(ClusterTest):
    SHARED = {"hosts": 3}

    def serve(self, module, *flags):
        self.addCleanup(self.cluster.run, "stop", "shop", "--yes")
        return self.cluster.report("deploy", "shop", GUESTS / f"{module}.wasm", *flags)["url"]

    def count(self):
        return int(self.cluster.insist("shop", "GET", "/count").body)

    def upgrade(self, *flags, check=True):
        return self.cluster.run("upgrade", "shop", *flags, check=check)

    def test_new_limits_take_effect_and_leave_the_memory(self):
        url = self.serve("puppet")
        self.assertEqual(self.count(), 1)
        for _ in range(2):
            self.upgrade("--rate-limit=2", "--bandwidth-mib=8", "--key-limit=50", "--mips=400", "--memory-mib=130",
                         "--data-mib=130", "--allow-call=http://127.0.0.1:9", "--restart-on-crash")
        self.assertEqual(self.count(), 2)
        wait_until("the new rate is enforced", lambda: any(request("GET", url + "/now").status == 429 for _ in range(20)))

    def test_memory_that_was_never_saved_goes_only_with_the_tenants_leave(self):
        self.serve("puppet")
        self.upgrade("--env=SERVED=no")
        self.assertEqual(self.count(), 1)
        for restart in ((), ("--env=A=1",), ("--memory-mib=64",), (GUESTS / "puppet.wasm",),
                        (GUESTS / "server.wasm", "--rate-limit=5000")):
            self.assertRefused(self.upgrade(*restart, check=False), "is as it was", "--discard-memory")
        self.upgrade(GUESTS / "puppet.wasm", "--env=SERVED=no", "--rate-limit=5000")
        self.assertEqual(self.count(), 2)
        self.upgrade("--discard-memory")
        self.assertEqual(self.count(), 1)

    def test_a_server_that_only_polls_is_upgraded_once_its_tenant_says_so(self):
        self.serve("server", "--listen", "--mips=50", "--env=STYLE=poll", "--env=SLEEPS_AFTER_SAVING=1")
        self.assertEqual(self.count(), 1)
        self.assertRefused(self.upgrade("--time-limit=1h", check=False), "from 1 to 120 s")
        self.assertRefused(self.upgrade("--time-limit=1s", check=False), "within 1 s", "ticker")
        self.assertRefused(self.upgrade("--time-limit=1s", "--discard-memory", check=False), "within 1 s", "--done-at look")
        self.upgrade("--done-at=look")
        self.assertEqual(self.count(), 2)

    def test_racing_upgrades_are_refused_before_they_suspend_their_guest(self):
        self.serve("puppet", "--slip-burst=3", "--slip-refill=1h", "--deadline=200ms")

        def upgrade_until_refused(racer):
            return next(done for turn in range(100) if (done := self.upgrade(f"--env=V={racer}.{turn}", check=False)).returncode)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            for refused in pool.map(upgrade_until_refused, range(5)):
                self.assertRefused(refused, "budget of slips")
        self.assertEqual(self.count(), 1)

    def test_a_crash_stands_once_a_later_requests_reply_has_left(self):
        """This server reads the first request, answers the second, and then crashes on the first."""
        url = self.serve("server", "--listen", "--env=STYLE=close", "--env=SCRIPT=ar1ar2s2s1")
        bad, good = fresh_key(), fresh_key()
        self.assertEqual(request("GET", url + "/crash", headers=bad | {"Prefer": "respond-async"}).status, 202)
        self.assertEqual(request("GET", url + "/count", headers=good).body, b"1")
        wait_until("it is held", lambda: self.cluster.guest("shop")["state"] == "halted")
        self.upgrade("--force", "--unset-env=SCRIPT")
        self.assertProblem(self.cluster.insist("shop", "GET", "/crash", headers=bad), 502)
        self.assertEqual(self.cluster.insist("shop", "GET", "/count", headers=good).body, b"1")


class WithASeatDown(ClusterTest):
    def test_new_settings_wait_for_the_seat_and_lose_no_input(self):
        cluster = self.start(hosts=3)
        url = cluster.report("deploy", "shop", GUESTS / "puppet.wasm")["url"]
        self.assertEqual(cluster.insist("shop", "GET", "/count").body, b"1")
        cluster.kill("h3")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            upgrade = pool.submit(cluster.report, "upgrade", "shop", "--rate-limit=5000")
            wait_until("it is ordered", lambda: cluster.guest("shop")["upgrading"] or upgrade.done())
            parked = fresh_key() | {"Prefer": "respond-async"}
            wait_until("an input is saved", lambda: request("GET", url + "/count", headers=parked).status == 202)
            cluster.up()
            self.assertEqual(upgrade.result()["revision"], 1)
        self.assertEqual(cluster.insist("shop", "GET", "/count").body, b"3")
