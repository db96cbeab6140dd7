# An archiver's early replacement blocked stops

Found by: a model that tested the operator's tools on real processes.

**How it showed.** One archiver of three was down, and its replacement started before `tercet forget`. A guest that was deployed meanwhile served, but each `tercet stop` was refused after 10 s, though two archivers had all of its log.

**Cause.** Such a guest is assigned all four archivers, and the stop wanted a majority of those. The gateway goes by the set's size.

**Fix.** From format 6 on, the stop goes by the set's size too.

**Test.** `new_sites.AnotherSet.a_member_too_many_does_not_hold_up_a_stop`
