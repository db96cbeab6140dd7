"""Open bugs that lose work or give a wrong result. See open_bugs.py."""

import signal

from harness import wait_until, wasm
from open_bugs import demand, open_bug
from tills import PAYMENT, TillTest


class WrongAnswers(TillTest):
    def call_amid_a_failing_deployment(self):
        """There are hosts for only one shard. Returns the status of a sibling's call to it."""
        cluster = self.cluster
        deployment = self.begin("deploy", "till", wasm("payments"), "--shards=2", "--shard-by=Merchant")
        wait_until("the first shard is listed", lambda: deployment.poll() is not None or any(
            guest["name"] == "till.0" for guest in cluster.status()["guests"]))
        deployment.send_signal(signal.SIGSTOP)
        status = cluster.insist("shop", "POST", "/", PAYMENT, timeout=15).status
        deployment.send_signal(signal.SIGCONT)
        self.assertIn("cannot place", deployment.communicate()[0])
        return status

    @open_bug
    def test_a_shard_whose_deployment_fails_has_answered_no_call(self):
        self.start(hosts=5).deploy("shop", "go_between", "--env=BANK=http://till.0.tercet/transfer",
                                   "--allow-call=http://till.0.tercet")
        for _ in range(10):  # The deployment may end before it is frozen.
            demand(self.call_amid_a_failing_deployment() != 200, "it took a payment, and was then stopped")
