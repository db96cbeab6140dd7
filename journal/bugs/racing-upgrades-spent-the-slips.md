# Racing upgrades spent their guest's slips

**How it showed.** Five racing `upgrade` commands hung for over 90 s around a `stop`. No script was kept.

**A wrong guess** was a race with the stop. In 41 rounds of five upgrades and a stop, most with a new deployment, no command took over 2.9 s.

**The cause, most likely.** Each upgrade is a slip. Five loops made 74 in 50 s, and the guest was suspended. Each further upgrade then waits 20 s, and the commands queue behind each other without a word, so the fifth needs 100 s. The longest seen here was 25 s, when the stop came.

**The mend.** A guest with no slips left is refused an upgrade, at once, until the slip of its last one is paid off. To refuse all upgrades then would keep a tenant from mending a guest that keeps slipping.

**The test.** `test_racing_upgrades_are_refused_before_they_suspend_their_guest`.
