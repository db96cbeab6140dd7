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
| A seat that has not | 1.25 s, or half of what the other two took | The same. |
| A learner, or a seat of a fresh guest | 15 s, a second for each 4 MB of snapshot and log, and four times the longest work of two seats. It doubles with each later try, like all its allowances. | It is given up for another host. |

A first trial raced every seat after 0.7 s. It built needless replicas when a gateway was lost during a long request, which spreads honest seats out by over a second.

**Tests.** `OneLiar.CannotPause*` and `OneLiar.GainsNoTimeByVotingForAnInstant`.

**The cost.** An honest seat that takes longer than its limit to catch up now has a learner built beside it, and shows as `stalled` meanwhile. A liar that is chosen to replace a dead seat still costs one pause of 15 s or more.
`OneLiar.OpenBugPausesAGuestForLongerThanPromisedAsItsLearner` shows that pause, and expects the promise to fail.

**What is left**, by reading and with no test. A lying standby can stay unready for ever. A liar that answers a new gateway late, gives no log and then claims to catch up can stretch that failover to about 2.8 s.
