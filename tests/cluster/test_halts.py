"""Guests that trap or exit: while they start, and later."""

import concurrent.futures

from harness import ClusterTest, fresh_key, request, wait_until, wasm

ASYNC = {"Prefer": "respond-async"}
WORK = "--env=WORK=80000000"  # A tenth of a second.


class Halts(ClusterTest):
    SHARED = {"hosts": 3, "gateways": 2}

    def try_deploy(self, *flags):
        self.addCleanup(self.cluster.run, "stop", "mortal", "--yes", check=False)
        return self.cluster.run("deploy", "mortal", wasm("mortal"), *flags, check=False)

    def test_deploy_fails_with_the_reason_if_the_guest_dies_while_it_starts(self):
        self.assertRefused(self.try_deploy(WORK, "--env=DEATH=trap"), "trapped: unreachable")
        self.assertRefused(self.try_deploy(WORK, "--env=DEATH=these", "--release=scheduled"),
                           "exited with status 1", "these are my last words")
        self.assertEqual(self.cluster.guest("mortal")["state"], "halted")

    def test_a_failed_start_gives_way_to_its_own_tenants_next_deployment(self):
        self.try_deploy("--env=DEATH=trap")
        self.assertRefused(self.try_deploy("--tenant=another"), "already exists")
        self.assertIn("is serving", self.try_deploy(WORK).stdout)

    def test_a_failed_start_that_has_given_a_202_gives_way_to_none_but_an_upgrade(self):
        self.addCleanup(self.cluster.run, "stop", "mortal", "--yes", check=False)
        url = self.cluster.nodes["g1"]["url"] + "/g/mortal"

        def save_one_while_it_starts():
            self.cluster.run("stop", "mortal", "--yes", check=False)
            with concurrent.futures.ThreadPoolExecutor() as pool:
                deployed = pool.submit(self.cluster.run, "deploy", "mortal", wasm("mortal"), WORK,
                                       "--mips=40", "--env=DEATH=trap", check=False)
                wait_until("it takes one, or is dead", lambda: statuses.append(request(
                    "POST", url, headers=fresh_key() | ASYNC).status) or 202 in statuses or deployed.done())
            return 202 in statuses

        statuses = []
        wait_until("an input is saved", save_one_while_it_starts)
        wait_until("it has halted", lambda: self.cluster.guest("mortal")["state"] == "halted")
        self.assertRefused(self.try_deploy(), "have had their 202")
        self.cluster.run("upgrade", "mortal", "--force", "--unset-env=DEATH", "--unset-env=WORK")
        self.assertEqual(self.cluster.insist("mortal", "POST", "/", headers=fresh_key()).body, b"2")

    def test_a_guest_that_halts_after_it_has_served_gives_way_to_none(self):
        request("POST", self.deploy("mortal", "mortal") + "/trap")
        wait_until("it has halted", lambda: self.cluster.guest("mortal")["state"] == "halted")
        self.assertRefused(self.try_deploy(), "already exists")

    def test_an_input_that_has_had_its_202_is_delivered_once_when_its_guest_is_revived(self):
        self.deploy("mortal", "mortal")

        def post(path, headers=None):
            return request("POST", self.cluster.guest("mortal")["url"] + path, headers=headers)

        def revive():
            self.cluster.run("upgrade", "mortal", "--force")
            wait_until("it serves", lambda: self.cluster.guest("mortal")["state"] == "serving")

        def save_one_before_the_halt():
            url, key = self.cluster.guest("mortal")["url"], fresh_key()
            request("POST", url + "/doze")
            status = request("POST", url, headers=key | ASYNC).status
            wait_until("it is held", lambda: self.cluster.guest("mortal")["state"] == "halted")
            return key if status == 202 else revive()

        key = wait_until("an input is saved", save_one_before_the_halt)
        self.assertProblem(post("/", fresh_key() | ASYNC), 503)
        self.assertProblem(post("/", key), 409)
        revive()
        self.assertEqual(self.cluster.insist("mortal", "POST", "/", headers=fresh_key()).body, b"2")
        self.assertEqual(self.cluster.insist("mortal", "POST", "/", headers=key).body, b"1")

    def test_a_backup_carries_out_no_request_that_gets_503(self):
        url, key = self.deploy("mortal", "mortal"), fresh_key()
        path = self.cluster.folder / "mortal.backup"
        with concurrent.futures.ThreadPoolExecutor() as pool:
            request("POST", url + "/doze")
            waiting = pool.submit(request, "POST", url, headers=key)
            self.cluster.run("backup", "mortal", path)
            wait_until("it is held", lambda: self.cluster.guest("mortal")["state"] == "halted")
            self.assertProblem(request("POST", url, headers=fresh_key()), 503)
            self.cluster.run("stop", "mortal", "--yes")
            status = waiting.result().status
        self.cluster.run("restore", "mortal", path, check=False)
        wait_until("the copy is held", lambda: self.cluster.guest("mortal")["state"] == "halted")
        self.cluster.run("upgrade", "mortal", "--force")
        is_carried_out = self.cluster.insist("mortal", "POST", "/", headers=fresh_key()).body != b"1"
        self.assertIn((status, is_carried_out), {(503, False), (504, False), (504, True)})

    def test_a_guest_that_never_waits_is_deployed(self):
        self.deploy("busy", "spinner", "--mips=1")

    def test_a_halted_guest_acknowledges_nothing_and_still_repeats_its_replies(self):
        url, old = self.deploy("mortal", "mortal", "--gateway=g1"), fresh_key()
        self.assertEqual(request("POST", url, headers=old).body, b"1")
        self.assertProblem(request("POST", url + "/trap"), 502)
        for gateway in ("g1", "g2"):
            self.cluster.run("move", "mortal", gateway)
            url = self.cluster.guest("mortal")["url"]
            self.assertProblem(request("POST", url, headers=fresh_key() | ASYNC), 503)
            self.assertEqual(request("POST", url, headers=old | ASYNC).body, b"1")
            wait_until("the alert has its metric", lambda: self.cluster.metrics(gateway).get(
                'tercet_guest_state{guest="mortal",state="halted"}'))
