# A stall halved a guest's speed

Script: none. It was suspected from reading. Found by: the audit of commit 9f02c04a.

**How it showed.** A guest computed all the time, at 60 MIPS, which is a small part of a core. Its three hosts were stopped for 1.5 s, three times. Each time halved its speed, for eight minutes more.

**The cause.** Hosts that wake log at once all that they have missed, and then have a second of entries to run. That is just how hosts look that cannot keep up with a guest's computing, and for that a guest is halved.

**The mend.** It is not halved if the hosts were already a second behind for another reason. The slips are the same as before, and the rule follows from them alone, so nothing more can leak. The same guest now keeps all its speed.

**The test.** `ScheduleTest.AGuestThatItsHostsCannotRunIsHalvedButNotOneWhoseHostsWorkOffAStall`.

**The cost.** A guest that really is too heavy, and first shows it during a stall, is slowed only by its overruns or at its next congestion.

## What is left

A stall of only the threads that run guests, on two hosts whose logs go on, still halves a guest that computes. Two seats then really cannot run it.

Noise can also be taken for a straggler, and three blames of one seat halve a heavy guest. [Seats that are nearly alike](seats-that-were-nearly-alike.md) are no longer blamed.
The rest is the price of the defence against a key through one host: [a gateway cannot tell](../stragglers.md#which-slips-count) a host that is slow by chance from one that an attacker has chosen. It is among the README's limits.
