# A lost site's folders of the last release were never read

Found by: a model that tested the operator's tools on real processes. No release had this bug.

**How it showed.** A site of 0.3.0 was lost, and the new cluster had already claimed a set on empty folders. The archivers were restarted on their old folders. `tercet restore --site` restored no guest, and a withdrawn token worked.

**Cause.** The leader asked each set only once for its former sites, and an archiver deletes those records when it first stores a register.

**Fix.** The leader asks each process of an archiver, and the register's origins name each former site that has been read, with its revision. An archiver takes no register, from the leader or from a peer, whose origins do not cover its former sites. If a later copy of a site no longer lists a guest, that guest counts as stopped.

**What remains.** That last rule needs one leader to have read both copies. Otherwise a guest that only the older copy lists can be restored though it was stopped.

**Test.** `new_sites.FoldersOfTheLastRelease.*`
