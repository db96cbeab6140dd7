# A neighbour could cut a guest's speed

Script: `neighbour-cuts-a-guests-speed`

Found by: the audit of commit 9f02c04a

**How it showed.** A neighbour took most of one host's CPU for half a second, in turns of a millisecond, and then did the same on another of the guest's hosts. No two were ever slow at once. After twelve times the guest had 30% of its speed.

**The cause** had two parts. A replica timed its guest's work by the wall clock, so time off the core counted as an [overrun](../overruns.md). And the gateway took any two hosts' overruns within 10 s for agreement.

**The mend.**

- Only the thread's CPU time counts towards an overrun. The simulator's stopwatch tells the two times apart as well.
- A replica that is as far behind only for want of a core still says so, and its seat is replaced as before. That is no word against the guest.
- Whether a step was *loaded* still goes by the wall clock. So a host that is slow because it is busy is still [a straggler](../stragglers.md).
- A neighbour can still slow a core through its caches. So two hosts agree only if their overruns lie within 8 ms of each other on the guest's clock. A late step bears out one host's word as before.

The guest now keeps all its speed in the script.

**The tests.** `Executor.AGuestThatIsKeptOffItsCoreIsStrainedButDoesNotOverrun` and `ScheduleTest.OverrunsOnOneHostAfterAnotherChangeNothing`.

**The cost.** Two more system calls for each slice of a guest.
A guest that overruns on one host at a time is slowed at its first late step, and no longer when that seat's successor agrees.
An attacker whose slowest host has half a core is no longer slowed for that. In six simulated hours of `key-through-one-host` (odd seeds to 11), it got 43 to 56 bits of the key in each, where it got 31 to 56. On a host that is busy in other ways it got 43 and 70, before and after.
