# A seat with a slow disk stopped a guest that a dead seat would not have

Script: `slow-third-seat-stops-outputs`

Found by: a tester

**How it showed.** One of three hosts took over a second for each sync, and was reported down. A nearly idle guest's outputs stopped for 18 s at a time.

**The cause.** A newcomer that advances and is still too far behind was taken to be outrun by its guest, which was then stopped for it. This one was behind in logging, and entries are sealed whether or not the guest runs.

**The mend.** A replica is outrun only if it has yet to run entries that it had on its disk before its last sync.

**Tests.** `Parking.GoesOnBesideAThirdReplicaThatOnlyWaitsForItsDisk`. The script's own guest makes calls, so it now [stops at its first result](a-parked-result-timed-out.md) in any case.

**The cost.** None.

**What is left.** By reading, a broken host that has no spare to replace it can still claim to be outrun.
