# A follower's memory suspends a rebuilt guest

Script: `a-followers-memory-suspends-a-rebuilt-guest`. Found by: a tester of [that mend](rebuilt-guest-is-suspended-by-a-controllers-memory.md). **Still open.**

**How it shows.** A recovery is forced while all three hosts and one of two controllers are off, and etcd is then lost. The controller that was off leads the rebuild.
The guest is rebuilt with every acknowledged input, and then suspended: "etcd is older than the memory of c2". A second rebuild does not help. No data is lost.

**Cause.** `Rebuilder::heed_memory` reads the leader's memory alone. A follower publishes its own only for guests that etcd lists, and so only after the rebuild has written.

**Why it is open.** Two mends were weighed, and for lack of time neither was written.

- Followers could publish what they remember of unlisted guests while a rebuild is open. The rebuild would have to wait for them, and one that is away would still suspend the guest on its return.
- The leader could excuse a remembered recovery that was ordered for the same seats. That is safe only if all three had answered without a trace of it, which the guest's record does not say. Otherwise an old etcd could serve a stale ledger.

**The way out.** `tercet recover NAME --force`, which the suspension names, brings it back. In the script it then had its acknowledged payment.

**Test.** `AForcedRecoveryThatNoDiskHeardOf.OpenBug*` in `unit.controller`, which is expected to fail.
