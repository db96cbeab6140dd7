# Gaps in what an upgrade, or a full guest's restart, sees

Found by: a model's test of the mends of K11, K30 and `greedy-requests-drop-a-waiting-capture`. Mends had caused the first, third, fourth and fifth.

| script | how it showed, and why | mend |
| --- | --- | --- |
| `overlap-takes-the-old-programs-certificate` | No payment was captured. The old program kept its secrets, but the gateway holds certificates. | Such an upgrade does not overlap. |
| `overlap-takes-the-old-programs-origin` | Likewise for an origin that was removed. | Likewise. |
| `full-guest-with-a-cache-timer-never-restarts` | Every request failed, as the restart awaited a timer of an hour. | It ignores Go's distant timers, and any unmarked work after 120 s of failures. |
| `work-query-crashes-a-full-go-guest` | No order was captured. The dump of stacks ran out of memory. | No dump is made if the count of goroutines shows work. That was [not enough](work-query-crashes-a-full-go-guest.md). |
| `full-memory-restart-ignores-a-get` | Five charges went unbooked, while their receipts were fetched. | It awaits a GET that follows a charge, and any for 5 s. |
| `upgrade-drops-a-timer-that-a-request-reset` | A timer of the start stayed a job's, though requests moved it. | It becomes work. |
| `overlap-gets-round-a-mutex-in-a-get` | An order was charged twice. Only calls that may write looked for mutexes. | All do. |

**Tests.** `FinishingProgram.DoesNotOverlapASuccessorThatLacksItsOriginOrCertificate`, `FullMemory.Awaits*`, `test_an_upgrade_waits_for_a_timer_that_a_request_has_moved` and `test_a_mutex_that_is_held_in_a_get_prevents_an_overlap`. The distant timer has none.

**Cost.** More upgrades finish first, and hold requests meanwhile.
