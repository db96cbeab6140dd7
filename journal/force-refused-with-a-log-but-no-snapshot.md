# A forced recovery is refused for a seat that has a log and no snapshot

Script: `force-refused-with-a-log-but-no-snapshot`

Found by: a tester of [the mend of forced recoveries](a-forced-recovery-needs-a-restart.md). **It is open.** It takes damage to two disks, which is more than is promised.

**How it shows.** One seat is behind the gateway's log, one has lost its disk, and one has lost only its snapshot. The gateway can fill no seat, yet `tercet recover --force` is refused without end.
After a restart of the gateway it was accepted, but the guest stayed paused. It served again once that seat's log had been deleted by hand, and the recovery forced. Before that mend the command was accepted, but the guest did not serve either.

**The cause.** `ProgressTracker::is_stranded` takes a seat that reports a log and no snapshot for one that has only set its snapshot aside. By reading, a forced recovery then adopts that seat's log, which no snapshot reaches.

**Not tried**, for lack of time. The gateway could believe that only until the seat's next fence, and a forced recovery could pass over a log that no snapshot reaches. A mistake in either would throw away saved inputs.

**The test.** `TwoSeatsLost.OpenBugCanBeForcedOnThoughOneKeptALogWithNoSnapshot` is expected to fail. It shows the refusal. The pause after a recovery that was accepted has been seen only on real processes.
