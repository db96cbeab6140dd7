# A planned move refused uploads

Script: `planned-move-refuses-uploads`

Found by: the audit of commit 9f02c04a

**How it showed.** A guest took 14 MiB a second, within its allowance of 16, and was moved. Some requests got 429.

**The cause.** Requests wait during a move, and then reach the new owner together. It charged them as if they had all been sent just then, and takes only a quarter of a second's worth beyond the allowance.

**The mend.** A request that comes over 50 ms after its date is charged to a second allowance of the same rate, with room for the four seconds that requests can wait. All 448 around the move are now served.

**The test.** `PassedUploads.ThoseThatWaitedForAMoveAreAdmittedWithinABoundAndTakeNoTurnOfNewOnes`.

**The cost.** While its hops are that late, a guest can take twice its allowance.
