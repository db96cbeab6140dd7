# Hashing what was parked spent a guest's budget of slips

Script: `parked-inputs-spend-the-budget`

Found by: a tester

**How it showed.** With 90 MiB parked, a guest that computed a little on a timer slipped 12 times in 80 s, which is three times as fast as its budget refills.

**The cause.** The guest stands while a checkpoint hashes all that is parked. Checkpoints are put off for that reason, but a guest that had done much work still had one brought forward every 6 s.

**The mend.** None is brought forward while over 12 MiB are parked.

**Tests.** `CheckpointerTest.MuchWorkBringsNoSnapshotForwardWhileMuchIsParked`.

**The cost.** The third replica may have up to 30 s of such a guest's work to repeat.

**What is left.** Each checkpoint, one in 15 to 30 s, may still be a slip. That is just under the usual refill.
