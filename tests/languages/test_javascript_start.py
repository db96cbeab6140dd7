"""`await` at the top level of a JavaScript program."""

from harness import BUILD, ClusterTest, Outside, fresh_key, request

MODULE = BUILD / "languages/starting.wasm"


class TopLevelAwait(ClusterTest):
    SHARED = {"hosts": 3}

    def test_an_upgrade_whose_top_level_fails_or_never_ends_is_undone(self):
        url = self.cluster.report("deploy", "sleeper", MODULE, "--env=START=timer")["url"]
        self.addCleanup(self.cluster.run, "stop", "sleeper", "--yes")
        self.assertEqual(request("GET", url + "/").json, "slept")
        for start in ("failure", "never"):
            self.assertRefused(self.cluster.run("upgrade", "sleeper", f"--env=START={start}", check=False), "was not upgraded")
            self.assertEqual(request("GET", url + "/").json, "slept")

    def test_requests_wait_for_a_call_at_the_top_level_even_in_an_upgrade(self):
        outside = self.enterContext(Outside(is_held=lambda *_: True))
        url = self.cluster.report("deploy", "caller", MODULE, "--env=START=timer", f"--env=URL={outside.origin}",
                                  "--allow-call", outside.origin)["url"]
        self.addCleanup(self.cluster.run, "stop", "caller", "--yes")
        self.cluster.run("upgrade", "caller", "--env=START=call")
        key = fresh_key()
        self.assertEqual(request("POST", url + "/", "", key | {"Prefer": "respond-async"}).status, 202)
        outside.answering.set()
        self.assertEqual(request("POST", url + "/", "", key).json, "called: 200")
