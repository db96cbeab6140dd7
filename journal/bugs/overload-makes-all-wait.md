# On overloaded hosts, admitted requests wait for seconds

Script: `overload-makes-all-wait` (K97)

Found by: a model's outside check of overload. **It is still open.**

**How it showed.** Seven guests' hosts share one core, and are offered three times what it can run. The script wants a p99 of 300 ms, the core 70% busy, and the usual latency ten seconds later.
[Its generator cannot keep up](an-overload-that-was-the-generators.md), which hid how much of the failure is ours. [Earlier attempts](../admission-whatever-is-owed.md) changed the rules of admission.

**What was tried.** The load was shared among four such generators. Each row is one run of 20 s, on a busy machine.

| | served a second | p50, ms | p99, ms | core busy | bits owed afterwards |
| --- | --- | --- | --- | --- | --- |
| As it is | 2,335 | 277 | 1,650 | 91% | 33 to 55 |
| No rung for a queue that is draining or a burst | 2,580 | 277 | 1,100 | 99% | 39 to 75 |
| Nor a doubled allowance for a guest in debt | 2,275 | 280 | 2,100 | 96% | 30 to 97 |
| `--rate-limit 100` | 755 | 29 | 540 | 38% | 16 to 35 |
| `--release at-once` | 2,688 | 17 | 120 | 91% | no bound |

**Cause.** The last row meets all three conditions, so the waits are the schedule's, and not admission's. Full hosts are seldom late together, so most late steps have exactly one copy. One host could have chosen each, and the meter must charge it.

**Why neither change was kept.** The schedule's waits are what prevents those charges. Shorter ones left more debt, and with both changes one guest spent its meter, and still waited 2 s after the load had gone.

A bound of 90 bits pays for about eight such steps, and then for four an hour. So the wait must cover nearly the worst delay of the second copy, and not its 99th percentile. That does not prove 300 ms out of reach: hosts that were kept far from full might meet it.
But at 38% busy they did not, and the script wants 70. The promise about leaks wins.

**A later trace** printed each charge, cut and wait of the script's seven guests, in three runs on a busy machine.

- Two or three cuts settle the limit within 3 s. From then on the wait is mostly 256 ms, and few steps are charged. That would meet the script's 300 ms.
- The waits of over a second follow lulls of the generator, which falls behind and then sends in clumps. A lull of 0.6 s ends strictness. The next clump is then admitted for 0.9 s of the rate, and the guest is given a rung for that queue.
- A guest owes about 35 to 70 bits afterwards. About 15 to 30 are for climbing the rungs before the first cut, and most of the rest for the questions of the cuts. The lift waives the wait, so the p50 was 18 ms before and after in three runs on a quiet machine. The next charge brings the wait back.

[Staying strict through the first lull](../patches/first-lull-stays-strict.patch) did not help, since the clumps come every 2 s: on the quiet machine the p99 was 2.2 to 3.6 s, with the core 65% busy. To stay strict through all of them would admit 96 ms of each clump, and leave the core idle.
Not tried: skipping the rungs at the first late step of a surge, and not the third, if the guest uses over a quarter of its clock. By the trace that would save about ten bits.

**Test.** `MeteredOverload.OpenBugAnswersWhatIsAdmittedPromptlyThoughTheMeterIsSpent` is expected to fail.
