# The tests that 0.2.0 weakened

An outside reading of 7e8ce1c3 listed the fault tests that had been loosened since 377a8be6, as K123 to K144. A model that made none of those changes went through them.

## Put back

| row | test | result as it was | now |
| --- | --- | --- | --- |
| | `DoNotCostAHighRungAgain`, with two hosts stalled and not three | **Fails.** After two stalls the guest owes 35 bits and stays off rung 0. After five, a new gateway's first reply takes 529 ms, where 100 are allowed. | `OpenBugDoNotCostAHighRungAgainAfterManyStallsOfTwoHosts`, and a known issue. Since [a mend](bugs/ladder-strands-a-guest.md) it has twelve stalls. Its scene reaches a wait of 512 ms, not 1,500. It is skipped in format 3, where only one of its two demands fails. |
| K124 | A bad request costs a concurrent server only that request | **Fails** | It was already back, as `test_a_request_that_crashes_after_another_was_answered_does_not_halt_a_server`, and a known issue. |
| K125 | A zone is lost, with twice the costs of CPU | **Fails** in both seeds: guests still wait after 30 s. | `sim.open-bug.zone-lost-with-less-cpu`, and a known issue. The halved one stays, for it catches a planted bug. |
| K128 | Attacks of 60 and 6 minutes, not 10 and 3 | Both pass, with 35 and 23 bits. | As they were. They take 247 and 86 s on a busy core. |
| K132 | After slow disks a guest is back on rung 0, and replies within 53 ms. | It **failed** 3 times of 3 on real processes. Since [a mend](bugs/ladder-strands-a-guest.md) it has passed twice of two. | `AMinuteAfterSlowDisks.AGuestIsBackOnRungZero` demands the rung in simulated time, and failed before that mend. `SlowDisks` and `comes-down` stay less strict, since there a busy machine decides the debt. |
| K134 | Two slow disks move over 50 of a scheduled guest's medians, round after round. | **Fails**, 3 times of 3: within 60 s, twice no median moved, and once the rung stayed high. | `AMinuteAfterSlowDisks.OpenBugTheyMoveTheMedianAgain`, in simulated time, and a known issue (K96) |
| K138 | The archive's batches, for a guest of format 3 | Two tests pass. The third **fails**: a lone request of 512 KiB waits for the period of 250 ms. | They run in formats 3, 4 and 5, where they ran only in 4. That one demand is expected to fail in 3, and is a known issue. Its cause is not traced. |

## Run as they were, and not put back

| row | test | result as it was | why not |
| --- | --- | --- | --- |
| K123 | `test_a_very_large_guest_loses_two_hosts_in_a_row`, less its wait for a reserve | It passed once. Three at once on two cores paused for 1.0, 1.6 and 2.1 s. | A busy machine decides it, with a mark or without. `sim.open-bug.large-guest-loses-two` shows the bug every time, and is the old `middling-guest-loses-two`. The runs of `sim.huge` were for the deleted reserve, and those of `sim.large` have the same stories. |
| K127 | `key-in-a-rush` must get 256 bits | Fails, with 156. | It demands that an attack succeed, so it fails because less leaks. 128 bits are a whole key, and the leak is a known issue. `key-through-two-hosts` passes with 256, but took 430 s and not 49, which a busy machine could stretch past its time limit. |
| K130 | All slips together pass the burst by at most 7 | Seed 76 fails, of 100, in `same-slips` and `same-slips-with-calls`. Two other stories pass. | The 7 was the point of suspension, which was deleted. The promise is now in bits. The test is less strict all the same. |
| K133 | With two slow hosts, the last median is late | Passes with `--release at-once`, where it never changed. Fails with the schedule. | The old test is wrong there: the rung's grace covers the slow hosts, so they propose the earliest time, and that is the median. The new one allows just that, and demands the debt for it. |
| K142 | Go's busy workers at the default speed, with no retries | It passed 5 times of 5. Three at once on two cores, 6 of 9 got a 503. | A busy machine decides it: hosts that cannot keep up with the guest shed its requests. |

## Only read

| row | verdict |
| --- | --- |
| K126 | Less strict, and it excuses a bug: K26, a known issue. The old rule would fail whenever a kill happened to meet a call, so it can have no mark. |
| K131, K139 | Less strict. They follow the meter's rules, which replaced those of the ladder that they checked. The 8 bits that a change of gateway may forgive are a real gap, within the known issue of gateways' failures. |
| K129 | Nothing to put back: the story is as it was, and guards against the return of a slowdown for overruns. It has no control, so nothing shows that it could fail. Whether the spy's clock understates a leak was not checked. |
| K135 | Less strict. A busy machine can put the guest on a rung that covers the slow hosts. The 50 late medians are still demanded with `--release at-once`, and the long run has the scheduled probe. |
| K136 | The old rule knew no fourth seat. With three it is as strict. Leaving out guests whose fourth replica is being built excuses K86, a known issue. |
| K137 | The old rule was wrong: a copy carries out what was saved but unanswered, at its own time. |
| K140 | [The old test was wrong](bugs/a-snapshot-of-a-half-undone-crash.md). It skips only snapshots that no host takes. |
| K141 | [Each old scene was wrong](forty-one-seeds.md): it had no lawful placement, or its control could show nothing, or it gave its own request up. The one more move is allowed only after a race. |
| K143 | The site's one refusal protects a guest that a move has restored. The 600 ms have a new test, which demands that nothing be refused. Node agrees on the stream. The napping guest's 86 results are not traced, and only a busy machine shows them. |

## K144: names that have gone

147 names of 377a8be6 are gone by now. Each was matched with the commit that removed it, and with the names that this put in its place, but for two that went in merges. Their bodies were not compared.

- Most went with something that was deleted: blame and suspension (43a291d1), formats 1 and 2 (e56afcfd), a restore's guessed keys (bb5104a0), repeated calls (3e597f14) and the reserve (fd50f07e).
- The six of `test_rolling_upgrade.py` were about replies of format 2. So were most of the nine of `format_test.cpp`, of which four were renamed. `cluster.migration` has such a reply.
- The rest were renamed with a limit or a mended bug, but for three of the old admission (2b2cb377), and K123 and K124 above.
