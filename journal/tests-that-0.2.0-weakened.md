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
| K126 | No lost gateway makes a call fail. | **Fails**, 5 times of 5: the bank approves, and the guest is told "unknown". | `test_a_charge_that_the_bank_approves_after_its_gateway_has_died_is_approved`, and a known issue (K26). `no-invented-failure` keeps its excuse, since there only chance has a kill meet a call. |
| K127 | `key-through-two-hosts` must get 256 bits. | Passes, after 1,595 simulated seconds. | As it was. It takes 330 s of CPU, where 128 bits took 49. |
| K130 | All slips together pass the burst by at most 7. | **Fails** in seed 145 of 200, in `same-slips` and `same-slips-with-calls`: 14 slips in 6.4 s. With a straggler or a seat down, all 200 pass. | Those last two are as they were. The stories that delay any hosts keep 13. `sim.open-bug.slips-of-several-kinds` is the old `same-slips`, and a known issue. It tries up to 2,000 seeds, so shifted draws do not hide the bug. |
| K136 | A guest whose fourth replica is being built pauses for at most 2 s. | **Fails** | `sim.open-bug.large-guest-loses-two` already showed that, and it is a known issue (K86). The promise check still leaves such guests out, since only chance brings them about. |
| K139 | A new gateway forgives no debt. | **Fails**: a gateway that is lost just after a later try of a slip takes that try's half bit with it. The next one ignores the controller's report, which has no more slips than the log. | `OneHostsBits.OpenBugOutliveAGatewayThatIsLostAmidASlip`, and a known issue. It also demands that under one bit is lost. `nothing-forgiven` still allows 8. |

## Run as they were, and not put back

| row | test | result as it was | why not |
| --- | --- | --- | --- |
| K123 | `test_a_very_large_guest_loses_two_hosts_in_a_row`, less its wait for a reserve | It passed once. Three at once on two cores paused for 1.0, 1.6 and 2.1 s. | A busy machine decides it, with a mark or without. `sim.open-bug.large-guest-loses-two` shows the bug every time, and is the old `middling-guest-loses-two`. The runs of `sim.huge` were for the deleted reserve, and those of `sim.large` have the same stories. |
| K133 | With two slow hosts, the last median is late | Passes with `--release at-once`, where it never changed. Fails with the schedule. | The old test is wrong there: the rung's grace covers the slow hosts, so they propose the earliest time, and that is the median. The new one allows just that, and demands the debt for it. |
| K142 | Go's busy workers at the default speed, with no retries | It passed 5 times of 5. Three at once on two cores, 6 of 9 got a 503. | A busy machine decides it: hosts that cannot keep up with the guest shed its requests. |

## Replaced, because the old test was wrong

The model that argues this also wrote the new tests of K127, K131, K135 and K143's slowdown. Another [read those, and tightened two](tests-changed-for-format-5.md#the-replacements-of-weakened-tests).

| row | the old demand | why it is wrong | in its place |
| --- | --- | --- | --- |
| K127 | `key-in-a-rush` gets 256 bits in five minutes. | It is a control, and fails because the meter lets less leak: an hour gives 240. | `sim.key-in-a-long-rush` must get 256 through the same two hosts, which takes 73 minutes of the 180 that it has. `sim.key-in-a-rush-of-three`, which the meter does not slow, must get them in five. |
| K131 | A rung is held for 250 ms for each slip owed, up to 8 s. | That was the length of a hold before the meter. The manual of 0.2.0 has other lengths, and `comes-down` and `LetsGoSoonAfterALoneStallWhileTheBudgetLasts` demand those. | `ReleaseGate.DoublesItsHoldToTheTick…` and `HoldsAChargedSlipForFourSeconds…` demand the manual's lengths to the tick, where the old rule had 1.5 s of slack. On real processes the short holds go unchecked, since a status is too old to show them. |
| K135 | In the short check, two slow hosts move a scheduled probe's median. | If a busy machine makes the probe slip first, its grace rightly covers the delay. | `AScheduledProbe` has the same deadline, delay, rate and least shift, in simulated time. The long check has the old episode. |
| K136 | A time is the median of three proposals, or of two equal ones. | Four seats make four proposals, and the status does not say which came after the decision. | With three seats the rule is as it was. |
| K139 | Each slip adds to the debt without end, and a report is at most 1.5 s old. | Suspension used to cap the debt, and now `most_debt` does. A paused leader misses reports. | The rule has that cap, and goes by the gateway's own clock. |
| K143 | A slowdown of 600 ms gets a cut. | That cut refused requests which the hosts could serve. | `ASlowdownThatIsTooBriefForACutIsSoonOver` is the old test, but demands no cut. |
| K143 | `restore --site` restores every guest. | It must not replace one that a move has just restored. | Only that refusal is allowed, in those episodes. |
| K143 | A stream of four single rows fails, if its source closes and then throws. | Node 20 gives the four bytes as a whole body too. | The other seven cases |

The rest of K143 is **not settled**. The napping guest's test has its old limits, but runs only in the quiet phase. Its guest hoarded 17 results of 1 MiB, and 34 on hosts that were denied 70% of their CPU, where the manual allows 16 MiB. That is a known issue.
Neither run passed the test's 40, so no test is expected to fail.

## Only read

| row | verdict |
| --- | --- |
| K129 | Nothing to put back: the story is as it was, and guards against the return of a slowdown for overruns. It has no control, so nothing shows that it could fail. Whether the spy's clock understates a leak was not checked. |
| K137 | The old rule was wrong: a copy carries out what was saved but unanswered, at its own time. |
| K140 | [The old test was wrong](bugs/a-snapshot-of-a-half-undone-crash.md). It skips only snapshots that no host takes. |
| K141 | [Each old scene was wrong](forty-one-seeds.md): it had no lawful placement, or its control could show nothing, or it gave its own request up. The one more move is allowed only after a race. |

## K144: names that have gone

147 names of 377a8be6 are gone by now. Each was matched with the commit that removed it, and with the names that this put in its place, but for two that went in merges. Their bodies were not compared.

- Most went with something that was deleted: blame and suspension (43a291d1), formats 1 and 2 (e56afcfd), a restore's guessed keys (bb5104a0), repeated calls (3e597f14) and the reserve (fd50f07e).
- The six of `test_rolling_upgrade.py` were about replies of format 2. So were most of the nine of `format_test.cpp`, of which four were renamed. `cluster.migration` has such a reply.
- The rest were renamed with a limit or a mended bug, but for three of the old admission (2b2cb377), and K123 and K124 above.
