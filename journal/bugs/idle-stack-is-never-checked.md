# A flipped bit in an idle guest's stack was not found

Script: `idle-stack-is-never-checked`

Found by: a tester of the core.

**How it showed.** A bit of a local variable was flipped on one host. It was not found in 40 s, and that seat counted as sound until the next request outvoted it.

**The cause.** Scrubbing read only pages. The stack, the globals, the tables and the waiting inputs were hashed only at a checkpoint, and an idle guest has none.

**The mend.** A replica keeps the digest of all that from its last checkpoint. Until the guest next does something, each round of scrubbing compares it.

**The test.** `Scrubbing.FindsAFlippedBitOutsideThePagesOfAnIdleGuest`.

**The cost.** An idle replica saves and hashes that state once in each round, and a checkpoint hashes it twice. It is some tens of kilobytes as a rule.
