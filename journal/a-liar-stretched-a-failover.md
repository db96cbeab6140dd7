# A liar stretched a gateway's failover

Script: none. The simulator's `dawdling-host` shows it.

Found by: a review of [the limits on a host that pauses its guests](one-host-paused-its-guests.md)

**How it showed.** A gateway was lost. One seat answered the next just before it stopped waiting, claimed the longest log and gave none of it, and then said that it was catching up. In 108 seeds of 200 the guest did not serve within 2 s.

**The cause.** Each of the three waits had a limit, and they added up: 1 s, 0.5 s and 1.25 s. The last was also too long by itself, after the 0.7 s that it takes to miss a silent gateway.

**The mend.** A seat that has kept the recovery waiting is raced by a learner 0.25 s after the wait for a third seat would have ended, or at once if that is past. Any other has 0.75 s, unless the seats say that they have long work.

**Tests.** `sim.dawdling-host`.

**The cost.** An honest seat that is slow under a new gateway has a learner built beside it sooner.

**What is left.** A gateway that can send and not receive is missed only after 1.3 s, since its heartbeats go on for a while. A liar can then make the failover last about 2.3 s.
The two waits that remain, of 0.4 and 0.5 s, are what keeps [a saved input](a-short-log-lost-a-payment.md) whose honest holder is slow, so they were not shortened. That is `sim.open-bug.dawdling-host-and-a-deaf-gateway`.
A liar that doles out a long log can also still [hold up a new gateway](../SECURITY.md#what-a-broken-host-can-still-do).
