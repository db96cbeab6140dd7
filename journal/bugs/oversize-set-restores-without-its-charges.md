# A restore counted its quorum among other archivers than the gateway had

Script: `oversize-set-restores-without-its-charges`, `old-archivers-folder-is-a-witness`

Found by: a model that tested this round's fixes.

**How it showed.** Six archivers had one set of size three. Four confirmed each call, and the other two were enough for a restore, so cards were charged twice. The fix c7a4014c caused that, by giving guests such sets. Likewise a replaced archiver's folder counted as a witness, and 5 of 20 payments came back.

**Cause.** A restore took the set from the new site's etcd. Quorums meet only if they are of the same members.

**Mend.** A gateway sends its `Roster` ahead of its entries, and archivers keep it. A restore counts by the roster of the archiver with the longest log. Before format 5 no guest is given a set with too many members.

Still open: if every archiver that answers went down before the replacement, none knows of it. Only a change of members that most of the old ones confirm would close that, and it would forbid replacing two lost archivers of three.

**Test.** `test_archive_witnesses.Rosters`

**Cost.** One more question in each restore. It needs format 5.
