# A move lost an origin that a former namesake had given up

Script: `move-drops-an-origin-of-a-former-namesake`

Found by: a model's outside check of the mend that caused it.

**How it showed.** After `restore --continue` under another name, charges got 502.

**Cause.** That name's withdrawals were applied to another guest's file.

**Mend.** A move keeps its origins. A fork under such a name still loses them, since it may be the same file restored again. The command names each, and the fork awaits review.

**Test.** `cluster.withdrawn.Doubts`

**Cost.** None.
