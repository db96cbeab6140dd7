"""Open bugs that lose work or give a wrong result. See open_bugs.py."""

import re

from harness import wait_until, wasm
from open_bugs import demand, open_bug
from tills import TillTest


class WrongAnswers(TillTest):
    @open_bug
    def test_a_c_program_without_the_header_does_not_pass_utc_off_as_local_time(self):
        cluster = self.start(hosts=3, archivers=0)
        done = cluster.run("deploy", "clock", wasm("zoneless"), "--env=TZ=JST-9", check=False)
        if done.returncode != 0:
            return self.assertRefused(done, "TZ")
        hour = wait_until("it has logged", lambda: re.search(r"hour (\d+)", cluster.run("logs", "clock").stdout))[1]
        demand(hour == "9", f"midnight in UTC was hour {hour} in Japan")
