# A flipped bit in an old entry stopped a replica

Script: `simulator-seeds`

Found by: the simulator, seed 30113480

**How it showed.** A seat that had started over from its log voted for good, but never ran its guest.

**The cause.** Its copy in memory of an entry of the first format was damaged in a field of the third, which that entry's checksum does not cover. With `recalls` set, the entry is a batch, and waits for a decision that never comes.

**The mend.** An entry that has a field which its format lacks counts as damaged.

**Tests.** `AnOldEntry.IsDamagedByAFieldThatItsFormatLacks`.

**The cost.** None.
