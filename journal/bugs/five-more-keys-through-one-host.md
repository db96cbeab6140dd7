# Five more keys through one host

Scripts: `key-behind-a-start`, `key-by-a-pause`, `key-by-a-reset`, `key-by-overruns`, `key-under-the-strain`. Each is now a story of the simulator, under that name.

Found by: a tester who attacked [the mend of large bodies](a-key-behind-large-bodies.md). That mend held, at 30 bits in an hour. These five did not need it. All stayed inside the published bound, which has not changed.

Three are mended. [The pause and the start are not](keys-that-still-come-through-one-host.md), nor are a relative of the reset and one of the strain. The attacks were not tuned again for the mends.
Each mended story has a test of its name in `tests/sim`, which gives it a little longer than it used to need.

## Behind a start

**How it showed.** The receiver computed for 1.6 s before it took its first request, which left a host that is half as fast far behind. A neighbour on a second host then chose which step slipped, and the receiver was deployed again. That carried 128 bits in 592 s.

**The causes.** The work of a start or an upgrade is no overrun, and so it is not timed at all. Its steps count as light, and no seat is blamed.
With a blame for them, the key still came in 3,095 s. A slip that spends the budget suspends the guest, and its blame waits for the end of that. The tenant stopped the guest first, and the blame was forgotten.

**Half a mend.** A blame that waits is now in the debts that the guest leaves to its tenant. `ScheduleTest.ABlameThatWaits*` shows that.
The blame for a start [was undone](upgrades-slow-an-honest-guest.md), so [the key still comes](keys-that-still-come-through-one-host.md#a-heavy-start).

## By a reset

**How it showed.** The sender had its host's links reset, in one of 513 slots: 128 bits in 138 s, with spare hosts or none.

**The cause.** A seat whose link closed was down at once, which pauses delivery. A silent one has 2 s.

**The mend.** If the host had answered on that link, and all three seats voted, the gateway dials again at once. Meanwhile the seat counts as a silent one, for what is left of the same 2 s, so two proposals of the anchor decide: that is the median whatever the third proposes.
A host that has died refuses the new link, and is down one round trip later than before. The attack now hears nothing in an hour.

**More tests.** `OneLiar.CannotPauseAGuestByAReset*` and `OneLiar.GainsNoTimeByResets*`.

## By overruns

**How it showed.** One core was half as fast, and so always overran. The sender made its own host the second witness in one slot, and the receiver read that slot from its speed: 128 bits in 272 s.

**The mend.** A slowdown that no late step bears out begins only on a multiple of two minutes, which can tell 30 bits an hour. No seat is replaced for overruns while it waits. The attack now gets no bit in six minutes. It was not run for an hour.

**The cost.** An honest guest that overruns further now has a late step before it is slowed. If its third host was on time, that is also a blame, and it would come again with each sixth that the guest gets back.
So a sixth that came with a repeated blame is kept for 20 minutes. `overruns-on-uneven-hosts` has such a guest, with no spare host: it is slowed by a sixth as before, with two late steps and two blames that it did not have. Without those 20 minutes it was halved within five.
One that needs three sixths or more, while one of its hosts needs none, can be halved for 20 minutes.

**More tests.** `ScheduleTest.TheMomentOfASecondHostsOverrunDoesNotShow` and `ScheduleTest.ASixthThatCameWithARepeatedBlame*`.

## Under the strain

**How it showed.** One host was a quarter as fast, and the receiver needed just under a third of the others' time: 128 bits in 411 s.

**The cause.** A step counted as loaded only if a host a third as fast would be 4 ms behind.

**The mend.** It also does if a host a fifth as fast would be 8 ms behind. The attack now gets 7 bits in an hour. That only moves the edge.

**The cost.** A guest that needs between a fifth and a third of a core, for over 12 ms at a time, can now be [blamed for noise](noise-halves-a-heavy-guest.md), as heavier ones could. One that needed a quarter was halved by even noise, until that was mended too. It then had one blame in 36 late steps.

## A new gateway dropped a blame

Found by reading. A blame that waited for the end of a suspension was in no log, and nor was a first blame. A new gateway then reported no such debt, and the controller forgot it too.
The assignment now tells the new gateway the debt that was last reported. `ScheduleTest.ANewGatewayTakesOverABlameThatWasWaiting` and `Failover.ANewGatewayIsToldOfTheSlipsThatTheLastReported` show it.
It still does not learn which seat was blamed, and learns nothing if the leading controller is lost too.
