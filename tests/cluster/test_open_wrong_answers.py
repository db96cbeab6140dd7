"""Open bugs that lose work or give a wrong result. See open_bugs.py."""

import re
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

    @open_bug
    def test_a_c_program_without_the_header_does_not_pass_utc_off_as_local_time(self):
        cluster = self.start(hosts=3, archivers=0)
        done = cluster.run("deploy", "clock", wasm("zoneless"), "--env=TZ=JST-9", check=False)
        if done.returncode != 0:
            return self.assertRefused(done, "TZ")
        hour = wait_until("it has logged", lambda: re.search(r"hour (\d+)", cluster.run("logs", "clock").stdout))[1]
        demand(hour == "9", f"midnight in UTC was hour {hour} in Japan")
