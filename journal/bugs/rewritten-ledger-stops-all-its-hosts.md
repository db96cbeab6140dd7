# A rewritten ledger stopped all its hosts

Script: `rewritten-ledger-stops-all-its-hosts`

Found by: a model's outside check of the store and large ledgers.

**How it showed.** A job rewrote a full ledger of 1,025 MiB. Its pages grew to 1,850 MiB, where placement counts 1,537.

**Cause.** Old versions were freed only after a snapshot, 3 s more and a collection, and none of those went by the room that was left.

**Mend.** `ColdBudget`. At 1.19 times the quota a replica asks for a snapshot, keeps no old version for other seats, and collects as soon as one is stored. Nearer to the limit its guest waits for those.

At first the file still reached 1,476 to 1,619 MiB in six runs at once. Versions that had been kept for other seats before the file was tight stayed for their 3 s, so collections freed nothing, and none followed when such a version went. Now they go at once, and any version that goes has a tight file collected.

**Test.** `test_a_rewritten_ledger_stays_within_one_and_a_half_times_its_quota`, `ColdBudgetTest.*` and `ColdShelfTest.*`

**Cost.** Such a job has more snapshots, and may wait for them. Asking for one needs format 5.

## Still open

For a ledger that is being copied meanwhile, see [that entry](copied-ledger-fills-its-supplier.md). Archivers have no such budget.
