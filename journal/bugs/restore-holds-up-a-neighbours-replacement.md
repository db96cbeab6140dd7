# A restore held up a neighbour's replacement

Script: `restore-holds-up-a-neighbours-replacement`

Found by: a model's test of the restore from the archive.

**How it showed.** While hosts wrote a restored state of 773 MB, a small guest that lost a seat was silent for 4.1 s.

**Cause.** `ModuleShelf` ran one job at a time, so the learner's module waited behind that write.

**Mend.** Only one file's jobs keep their order. One job of up to 16 MiB may run beside a larger one. A queue for each file would have let four restores take all four threads.

**Test.** `ModuleShelfTest.ASmallModuleWaitsForNoRestoredState`

**Cost.** The shelf may use two background threads.
