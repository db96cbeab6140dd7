# A long queue made a guest unrestorable

Script: `long-queue-makes-a-guest-unrestorable`

Found by: a model's outside check of earlier checks' leads.

**How it showed.** With 70,000 orders waiting, both the backup and the archive were refused as malformed.

**Cause.** Each request that is set aside is exported as a batch, and the import took 65,536 at most.

**Mend.** That bound is gone. Batches already count towards the weight of what waits.

**Test.** `Opening.AQueueOfVeryManyBatches`.

**Cost.** None.
