# The fetch of a pause's log slept for minutes

Script: `a-fetch-sleeps-for-minutes`

Found by: a tester of [the mend for thin links](a-fetch-choked-a-thin-link.md), which brought it.

**How it showed.** One seat was down, eleven inputs were parked, and the gateway restarted. The other two links were thin for a minute, and then fast. 30 s later both of those seats lost their disks, and all eleven inputs were gone. Commit 9f02c04a kept them.

**The cause.** After each request that was lost, the gateway rested four times as long, up to 512 s. Nothing ended that rest when the links healed.

**The mend.** It rests for 8 s at most.

**The test.** `SpareFetcherTest.AsksAgainInANewSessionWithinSecondsThoughNoAnswerEverCame`. It replaces the one that demanded the long rests.

**The cost.** Over a link so thin that each answer ends its session, that now happens every 8 s or so, for as long as the pause lasts. The three scenes of the earlier mend had 230, 205 and 120 202s, against 222, 204 and 121 with the long rests.
