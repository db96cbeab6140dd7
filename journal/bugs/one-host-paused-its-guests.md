# One host paused its guests for ever

Script: `one-host-pauses-its-guests`

Found by: the audit of commit 9f02c04a

**How it showed.** An intruder left its session, and then said ten times a second that it had fetched 4 MiB more. Its seat stayed `catching-up`, and the guest answered nothing for as long as anyone watched, with two hosts free.

**The cause.** Whether a replica advances was judged by its own host's word alone. The same pause could be had in three more ways: by voting for an instant now and then, by running every entry but keeping back the
proposal that a median needs, and as a learner.

**The mend.** `HoldUpWatch` times how long one replica alone is awaited, by the gateway's clock, and forgives that time twenty times more slowly. Past a limit the replica is reported as `stalled`, whatever its host says.

| the replica | its limit | what follows |
| --- | --- | --- |
| A seat that has voted under this gateway | 0.5 s | A learner races it, and the first to be ready has the place. |
| A seat that has not | 0.75 s, or 1.25 s after long work, or half of what the other two took | The same. |
| A learner, or a seat of a fresh guest | 15 s, a second for each 4 MB of snapshot and log, and four times the longest work of two seats. It doubles with each later try, like all its allowances. | It is given up for another host. |
| The first learner, if two seats say that it has no long work to repeat, and the log has no upgrade | 1.25 s, a second for each 8 MB of snapshot, log and program, and four times that longest work | The same. If it was honest, the next has the full time. |
| The first learner, if it was a standby that had caught up | 3.25 s, a second for each 8 MB of program, and four times that longest work | The same. |
| A standby | Four times a learner's full time | It is replaced 10 s later. |

A first trial raced every seat after 0.7 s. It built needless replicas when a gateway was lost during a long request, which spreads honest seats out by over a second.

**Tests.** `OneLiar.CannotPause*`, `OneLiar.CannotStayUnreadyAsAStandby` and `OneLiar.GainsNoTimeByVotingForAnInstant`.

**The cost.** An honest seat that takes longer than its limit to catch up now has a learner built beside it, and shows as `stalled` meanwhile. An honest first learner that is slower than its limit is given up too, which adds that limit to the pause.

## A liar that is chosen to replace a seat

**How it showed.** It cost one pause of its limit. That is over 2 s for a guest of more than 4 MB or so, and was 15 s or more if the liar had been the standby.

**The cause.** No limit can mend that, since an honest host may need as long. It takes two replicas that race, and an assignment names one learner.

**The mend.** An assignment can also name a reserve. So after half a second [a reserve races the learner](../../docs/placement.md#when-a-seat-is-replaced), and if it is ready first the two change places.
The learner is not given up for it, or a liar in reserve could end an honest build by saying that it is ready. The time between two such changes doubles, so they cannot go on for ever.
For a cluster with no room, a standby that was ready has a shorter limit too.

**Tests.** `sim.dawdling-learner`, `sim.dawdling-standby`, `sim.dawdling-racer` and `OneLiar.CannotTakeTheTimeOfAWholeBuild*`.
The story `slow-request` demands that no honest learner is given up. It no longer counts a reserve that overtakes one, since that learner stays.

**The cost.** An honest learner that keeps its guest paused for over half a second has a second replica built beside it, which takes up to a ninth of a supplier's budget. An honest standby that is called, and then takes over 3.25 s, is given up for a copy.

**What is left.** Where no reserve can be placed, or in a storm, the limits above are all that there is. `OneLiar.OpenBugPausesALargerGuest*` shows that pause, and expects the promise to fail.
By reading, a liar that keeps fetching snapshots also leaves its rival only a ninth of the budget.

A liar could also [stretch a gateway's failover](a-liar-stretched-a-failover.md).
