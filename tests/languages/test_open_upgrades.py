"""Bugs of upgrades that are still open. See tests/cluster/open_bugs.py."""

from open_bugs import demand, open_bug
from teller_scene import TellerScene


class OpenUpgrades(TellerScene):
    def count_in_memory(self):
        reply = self.ask("/remember")
        self.assertEqual(reply.status, 200)
        return int(reply.body)

    @open_bug
    def test_a_log_file_beside_restart_on_crash_lets_no_upgrade_empty_a_ledger(self):
        self.serve("teller-go", "--restart-on-crash")
        self.assertEqual(self.ask("/log").status, 200)
        self.assertEqual(self.count_in_memory(), 1)
        if (done := self.upgrade(check=False)).returncode != 0:
            self.assertRefused(done, "--discard-memory")
        demand(self.count_in_memory() == 2, "the count began again")
