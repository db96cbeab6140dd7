# Noise halves an honest heavy guest

Scripts: `heavy-amid-noise` and `heavy-on-a-noisy-host`, which are stories of the simulator.

Found by: [a model](../attacking-the-stragglers.md#on-a-record-of-noisy-machines) that was played on a record of noisy machines.

**How it showed.** A guest needed about two thirds of a core. Each of its hosts stalled for 10 to 60 ms now and then, and no other had room. With a stall every 2 s on each, it had 14 late steps and four blames in four minutes, and lost half its speed.

**The cause.** A seat is blamed if it trailed in three quarters of the last 64 loaded steps in which the seats were apart. A seat that works off one stall trails in dozens of steps. So those 64 held only a few stalls, and chance often gave most of them to one seat.

**The mend.** A step does not count for a seat that was still busy when it began, and took less time over it than over the step before. So a stall counts once. A host that is too slow for the work falls further behind, and each of those steps counts as before.
With twice as many stalls, the guest now had 43 late steps in five minutes, and no blame. The record of real machines was not played again.

**The tests.** `sim.heavy-amid-noise` and `Stragglers.AStallIsOneRaceLost*`.

**What is left.** If one host has most of the stalls, its seat really does nearly always trail, which is just what [the key attack](../../docs/timing.md#a-burst-through-one-host) looks like. With no host to take that seat, the guest is still halved: after 23 s, if that host stalls four times a second and the others once in 2 s.
On the record, four other rules left 5.6 to 25 blames an hour, where a guest pays off three. `sim.open-bug.heavy-on-a-noisy-host` is expected to fail.
