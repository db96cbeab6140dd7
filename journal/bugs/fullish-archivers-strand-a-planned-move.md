# Nearly full archivers stranded a planned move

Script: `fullish-archivers-strand-a-planned-move`

Found by: a model that tested this round's fixes.

**How it showed.** With the disk 92% full, `stop --backup` succeeded and `restore --continue` got 507.

**Cause.** The fix of `tenants-churn-fills-the-archivers` took a restore from a file for a new build, and kept a tenth of the disk free.

**Mend.** A restore is held to no share, and the reserve is a fortieth. A module that the archivers have takes no room.

**Test.** `test_a_planned_move_ends_where_no_new_build_fits`, `cluster.full_archivers`

**Cost.** A tenant that restores again and again can use up the room for others' new builds.
