# Five faults in the keys of restored timers

Scripts: `restored-timer-takes-another-orders-key`, `restored-serial-timers-charge-twice`, `ticking-guest-charges-twice-after-a-restore`, `parked-request-makes-a-restored-timer-charge-twice`, `busy-original-makes-a-restored-timer-charge-twice`

Found by: a tester of the operator's tools, who attacked [the mend of timers' keys](restore-charges-a-timer-twice.md).

| how it showed | the cause | the mend | the test, in `Keys/RestoredTimers` |
| --- | --- | --- | --- |
| The copy charged one order under the key that the original had used for another, so it was never charged. | A first call that is alike for all orders named every draw before it, and all that followed from its result. | Each draw is tried by itself. Each later call is named by itself. | `NeverGetTheKeyOfAnotherOrderThoughTheSameFirstCallHasAKey` |
| A copy that charges its overdue orders one at a time charged all but the first twice. | It went from one order's result straight to the next order, which so counted as a sequel of the first. | The same: a call's name no longer depends on what came before. | `KeepTheirKeysIfTheCopyTakesThemInAnotherOrderOrOneAtATime` |
| A guest with a periodic tick charged twice. | The forecast's step for the tick's draw settled the key's draw too. And the forecast ended after 64 waits. | The copy always rehearses. The forecast goes on for 200,000 waits. | `KeepTheirKeysBehindATickThatDraws`, `KeepADrawnKeyForACallWithTheTimeThatIsManyTicksAway` |
| A backup with a parked request charged twice. | The copy takes that request first, and the forecast did not. | It does now. | `KeepTheirKeysThoughARequestIsParkedInTheBackup` |
| A timer charged twice once the original had made 4,096 different calls. | The counts were full, and the secret was replaced. | **Not mended.** The limit is now 16,384, which only makes it rarer. | `TimerCounts.OpenBug*` |

Reading found a sixth. A copy that takes its overdue timers in the order of a table, and not of time, gave the first the key that the forecast had for another. The forecast now names a call only if a second, late run shows that it holds the time.
`KeepTheirKeysIfTheCopyBeginsWithOneThatNoForecastReaches` shows it.

A second tester found a seventh (`busy-tick-makes-a-restored-timer-charge-twice`). A busy tick that draws had used up the time for rehearsals, so the original drew its key without one, and the copy with one.
That time is now counted for each place that draws, which [leaves one case](a-tick-used-up-a-keys-rehearsals.md). `KeepTheirKeysThoughATickHasUsedUpItsRehearsals` shows it.

**The cost** is in the entry of the first mend.
