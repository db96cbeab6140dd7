# An undone upgrade stranded a fourth replica (K43)

Script: `undone-upgrade-strands-a-fourth-replica`

Found by: a model's outside check of the limits that the documents admit, and seed 94016211.

**How it showed.** An upgrade was undone while a standby copied its snapshot. When a seat then died, the guest stayed paused.

**Cause.** The standby had to replay that upgrade, whose module every host had deleted. `is_outdated` gave a stuck replica a later snapshot only if it was a seat, and only while all other seats voted.

**Mend.** It does so for any replica, once enough other seats to save an entry have a later snapshot and all of its log.

**Test.** `ProgressTrackerTest.AStuckLearnerIsOutdatedOnceTwoSeatsHaveALaterSnapshot`

**Cost.** Such a replica waits for 3 s, and then copies a second snapshot.
