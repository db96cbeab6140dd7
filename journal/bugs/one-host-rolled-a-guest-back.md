# One host rolled a guest back to its birth

Script: `one-host-rolls-a-guest-back`, `one-host-rolls-a-guest-back-alone`

Found by: the audit of commit 9f02c04a

**How it showed.** Twenty payments were answered, and were on all three disks. The guest changed gateway, and its balance was as on its first day. Both honest seats had answered at once.

**The cause.** The intruder claimed the longest log, and was chosen as the source. It then said that it had a new snapshot, on which the gateway fenced it again but kept it as the source.
In the new session it claimed a log of one entry and gave it, and the gateway checked that log against the new claim. A closed session also had the number 0, under which a host was still heard.

**The mend.** A recovery keeps the claim for which it chose its source. The news of a snapshot ends the session like any other loss. A source that ends its session before it has given its log
is doubted, or it could do that for ever. Nothing is heard from a host between two sessions.

**Tests.** `OneLiar.CannotRollItsGuestBackByANewSession`, `OneLiar.IsNotHeardBetweenTwoSessions` and `RecoveryTest.HoldsASourceToTheClaimThatItWasChosenFor`.

**The cost.** None.
