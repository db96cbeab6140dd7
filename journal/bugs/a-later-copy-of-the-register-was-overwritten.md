# A later copy of the register was overwritten

Found by: a model that tested the operator's tools on real processes. A model that read the first fix found the second scene. No release had this bug.

**How it showed.** A new site's archivers filled from S3, and the leader claimed that copy, which was a minute old. When the archivers were restarted on their surviving folders, the leader overwrote those. `tercet restore --site` succeeded without a guest of that last minute, and a token that had been withdrawn in it worked. By reading, the same happened if a lost site's folders came back in turn, and the first was behind the others.

**Cause.** Both copies had the same origin, and the new term made the older contents look newer.

**Fix.** A register that goes on from a copy that may be behind, or that merges another, records the mark of that copy in a *cut*. An archiver whose copy went past the cut refuses to replace it, and the leader merges the two. Of each succession the later record stands, and withdrawals are united. See [the decision](../cuts-in-the-register.md).

**Cost.** Such a second merge voids all tenants' tokens and unused final backups, since either side may have withdrawn them. Where both sides have a quota for one tenant, etcd's stands. Each merge adds about 60 bytes to the register's label.

**Test.** `new_sites.ACopyFromS3.*`, `RegisterChoice.ACopyThatWentPastTheOneThatWasClaimedIsMergedOnce`, `RegisterChoice.ALaterCopyOfAMergedRegisterIsMergedTooAndVoidsItsTokens` and `RegisterChoice.AnyTwoLinesOfOneRegisterNeedNoSecondMerge`
