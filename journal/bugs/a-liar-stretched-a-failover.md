# A liar stretched a gateway's failover

Script: none. The simulator's `dawdling-host` shows it.

Found by: a review of [the limits on a host that pauses its guests](one-host-paused-its-guests.md)

**How it showed.** A gateway was lost. One seat answered the next just before it stopped waiting, claimed the longest log and gave none of it, and then said that it was catching up. In 108 seeds of 200 the guest did not serve within 2 s.

**The cause.** Each of the three waits had a limit, and they added up: 1 s, 0.5 s and 1.25 s. The last was also too long by itself, after the 0.7 s that it takes to miss a silent gateway.

**The mend.** A seat that has kept the recovery waiting is raced by a learner 0.25 s after the wait for a third seat would have ended, or at once if that is past. Any other has 0.75 s, unless the seats say that they have long work.

**Tests.** `sim.dawdling-host`.

**The cost.** An honest seat that is slow under a new gateway has a learner built beside it sooner.

## A gateway that goes deaf

**How it showed.** A gateway that could send and not receive was missed only after 1.3 s. A liar could then make the failover last about 2.3 s.

**The cause.** Such a gateway falls silent after six unanswered heartbeats, and the controller's 0.7 s began only then.

**The mend.** With the sixth it says that it is deaf. The controller then counts its silence from the first answer that it missed, by the controller's own clock. So heartbeats that were held up on their way, or by a pause of the controller, cost it nothing.
The recovery's two waits, of 0.4 and 0.5 s, keep [a saved input](a-short-log-lost-a-payment.md) whose honest holder is slow, so they were not shortened.

**Test.** `sim.dawdling-host-and-a-deaf-gateway`.

**The cost.** One more message, in format 3. A gateway that hears nothing from the leader for 0.7 s loses its guests, where it had 1.2 s.

**What is left.** A liar that doles out a long log can still [hold up a new gateway](../../SECURITY.md#what-a-broken-host-can-still-do).
