# A restored namesake took a sibling's repeat

Found by: a model that read the code of release 0.3.0. It has not been shown on real processes.

**How it showed.** A callee was stopped while a call was open, deployed anew, and then continued from the archive. The call was repeated to that guest, which lacks the first one's keys.

**Cause.** Any restored guest was taken to have the keys of the guest that the call had gone to.

**Fix.** In part. A continuation must belong to the same succession as that guest. If the caller's gateway has changed as well, nothing says where the call went, and a continuation does not know when its first guest was born. Marking all earlier times as forgotten in the export would do, but would give 410 to fresh UUIDv7s from slow clocks after a young guest's restore.

**Test.** `SiblingCallsTest.ARepeatGoesToItsCalleesContinuationAndNotToANamesakes`. `RepeatsOfSiblings.OpenBugAreTakenByTheContinuationOfANewerNamesake` shows what is left.
