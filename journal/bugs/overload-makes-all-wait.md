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

**Test.** `MeteredOverload.OpenBugAnswersWhatIsAdmittedPromptlyThoughTheMeterIsSpent` is expected to fail.
