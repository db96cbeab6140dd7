# A new leader forgets a guest whose record cannot be read

Script: `a-new-leader-forgets-an-unreadable-guest`

Found by: a tester. **It is still open.** Commit 9f02c04a has it too.

**How it shows.** A guest's record in etcd is damaged by hand, and then another controller is elected. The guest is gone from the status, and nothing fails it over. Putting the record right helps only at the next election.
Meanwhile `deploy` of that name succeeds and overwrites the record, so repeats run again on an empty guest. Until then the old one [goes on confirming writes](an-unreadable-record-passed-for-a-deletion.md), where at 9f02c04a it gave 404. Those are stranded too.

**The cause.** A leader reads the guests once, when it is elected, and skips what it cannot parse.

**Why it is open.** It was found too late to test a mend, and none was tried. The leader should keep such names, refuse to deploy or restore under them, and read each record again when it changes.

**The test.** `UnsoundRecords.OpenBugLetsADeploymentOverwriteOneThatCannotBeRead` is expected to fail.
