# A forced recovery needs a restart of the last host

Script: `forced-recovery-leaves-the-last-seat-without-its-snapshot`

Found by: a tester of [the mend of forced recoveries](a-forced-recovery-threw-away-a-live-log.md). **It is open.** It takes two lost disks.

**How it shows.** One host is off while the log passes a checkpoint, and the other two lose their disks. `tercet recover --force` is accepted, but the guest waits until the host that is left is restarted.
The inputs that were saved while that host was off are lost. Commit 9f02c04a kept them in this scene, since its gateway had not cut its log.

**The cause.** The gateway ordered that seat to rebuild, with no supplier. Its host ignores such an order, but its follower has by then forgotten its snapshot, and reports none to every later epoch.

**Not tried.** A follower could give up nothing for an order that names no supplier. And a gateway could keep its log for a seat that is down while inputs are parked.

**The test.** `test_a_recovery_that_is_forced_under_a_stranded_gateway_needs_no_restart` is expected to fail.
