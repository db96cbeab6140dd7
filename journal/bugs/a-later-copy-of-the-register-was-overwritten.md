# A later copy of the register was overwritten

Found by: a model that tested the operator's tools on real processes. A model that read the first fix found the second scene. No release had this bug.

**How it showed.** A new site's archivers filled from S3, and the leader claimed that copy, which was a minute old. When the archivers were restarted on their surviving folders, the leader overwrote those. `tercet restore --site` succeeded without a guest of that last minute, and a token that had been withdrawn in it worked. By reading, the same happened if a lost site's folders came back in turn, and the first was behind the others.

**Cause.** Both copies had the same origin, and the new term made the older contents look newer.

**Fix.** A register that goes on from a copy that may be behind, or that merges another, records the mark of that copy in a *cut*. An archiver whose copy went past the cut refuses to replace it, and the leader merges the two. Of each succession the later record stands, and withdrawals are united. See [the decision](../cuts-in-the-register.md).

**A bug of the fix.** Another model tested it, and had the lost site restore a guest twice after its last upload. That record then had the higher generation, so the merge dropped the guest that ran in the new site, with 10 confirmed payments. Generations order nothing between two lines. A merge now keeps the record of a guest that runs, and undoes no stop. The surviving folders' seal still halts such a guest, but its hosts keep its state, and a backup has all of it.

**Cost.** Such a second merge voids all tenants' tokens and unused final backups, since either side may have withdrawn them. A guest that was stopped before the last upload and restored after it must be restored by name. Where both sides have a quota for one tenant, etcd's stands. Each merge adds about 60 bytes to the register's label.

**Test.** `new_sites.ACopyFromS3.*`, `RegisterChoice.AMergeUndoesNoStop`, `RegisterChoice.ACopyThatWentPastTheOneThatWasClaimedIsMergedOnce`, `RegisterChoice.ALaterCopyOfAMergedRegisterIsMergedTooAndVoidsItsTokens` and `RegisterChoice.AnyTwoLinesOfOneRegisterNeedNoSecondMerge`
