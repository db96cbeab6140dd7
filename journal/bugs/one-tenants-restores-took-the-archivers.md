# One tenant's restores took the archivers

Scripts: `tenants-restores-fill-the-archivers`, `neighbours-replays-hold-a-restored-guest`

Found by: models that tested release 0.3.0.

**How it showed.** Restores that a quota refused each left a state on an archiver, until its disk was full and it exited. And while one tenant's long replays ran, another's guest was paused for `--replace`, and waited for them.

**Cause.** An exported state was written with no regard to the tenant's room, and a write that failed left its file. Replays ran in order of arrival.

**Fix.** A state is charged to its tenant's room before it is written, and counts there while it stays. A failed write is removed. The tenant with the fewest running replays goes first, and one with none may use one place beyond the usual number.

**Not chosen.** Giving a tenant at most half of the places would double the time of a site's restore, if that has one tenant.

**Test.** `test_so_do_its_restores_that_are_refused` in `test_full_archivers.py`, `ReplayTurnsTest`

**Cost.** A tenant that has used up its room on every archiver cannot restore until some is free, which takes an hour for unused states. Until then its states may take most of the free space, as its logs may. An archiver may run one more replay than it has cores.
