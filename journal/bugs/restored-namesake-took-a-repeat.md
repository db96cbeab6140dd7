# A restored namesake took a sibling's repeat

Found by: a model that read the code of release 0.3.0. It has not been shown on real processes.

**How it showed.** A callee was stopped while a call was open, deployed anew, and then continued from the archive. The call was repeated to that guest, which lacks the first one's keys.

**Cause.** Any restored guest was taken to have the keys of the guest that the call had gone to.

**Fix.** A continuation must belong to the same succession as that guest. If the caller's gateway has changed as well, nothing says where the call went. So an exported state of format 6 says when the first guest with its keys began, and every guest that is restored from it refuses an unknown repeat that is older, as the first guest would. That covers moves by a file too. A repeat whose key may have expired is refused for that reason first, since the other refusal lets a webhook be sent as new.

**Not chosen.** Marking all earlier times as forgotten in the export would give 410 to fresh UUIDv7s from slow clocks after a young guest's restore. A date in the spec would rest on one controller's calendar.

**Test.** `SiblingCallsTest.ARepeatGoesToItsCalleesContinuationAndNotToANamesakes`, `RepeatsOfSiblings.AreRefusedByEveryContinuationOfANewerNamesake`

**Cost.** Snapshots and backups of format 6 have one more field. A guest that was restored from a state of format 5 does not know that time, and is judged as before.
