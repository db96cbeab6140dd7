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
| A standby | Four times a learner's full time | It is replaced 10 s later. |

A first trial raced every seat after 0.7 s. It built needless replicas when a gateway was lost during a long request, which spreads honest seats out by over a second.

**Tests.** `OneLiar.CannotPause*`, `OneLiar.CannotStayUnreadyAsAStandby` and `OneLiar.GainsNoTimeByVotingForAnInstant`.

**The cost.** An honest seat that takes longer than its limit to catch up now has a learner built beside it, and shows as `stalled` meanwhile. An honest first learner that is slower than its limit is given up too, which adds that limit to the pause.

**What is left.** A liar that is chosen to replace a dead seat costs one pause of its limit, and that is over 2 s for a guest of more than 4 MB or so. No limit can mend that, since an honest host may need as long.
It would take two learners that race, and an assignment names one. `OneLiar.OpenBugPausesALargerGuest*` shows the pause, and expects the promise to fail.

A liar could also [stretch a gateway's failover](a-liar-stretched-a-failover.md).
