# A call that is committed with its transaction

## The problem

The duty to book a charge lived only in the program's memory. With `--restart-on-crash`, one crash at 300 payments a second left 99 cards charged and never booked. No rule of the host can mend that, since nobody can finish code that has crashed.
The same root made upgrades slow. At 200 payments a second and a bank of 4 s, an upgrade had to wait for the open calls: it took 4.7 s, and the p99 was 8.0 s.

The way round that the manual gave was a timer that repeats the call under a key. That needs a bank that honours keys, and about forty lines that each tenant must get right.

## What was chosen

A stored call is a write of a transaction. The host sends it once, and turns its result into a stored timer, whose handler's commit already happens exactly once. `Tercet-Await` leaves the request to the host, so the client outlives the program too.
Neither needs a new import or event.

A prototype of about 100 lines showed that this works. Through 41 crashes, a killed host and an upgrade, 3,600 payments were charged once, booked once and answered. With it the upgrade above took 0.6 s, and the p99 was 4.1 s. A killed gateway left 98 of 1,800 as unknown, and none wrong.

## The options, and what failed

| question | tried first | what was wrong | chosen |
| --- | --- | --- | --- |
| Where a call waits | In the outbox, as a webhook with a mark | The outbox allows 1,024 attempts to one origin. At 300 a second and 4 s, the p99 was 9.7 s. It also adds a key, which tells the gateway that a repeat is safe. | A queue of its own, which counts against `--open-calls` and adds no header |
| When a result enters the store | At once, in place, even for a halted guest | The write must not be undone, so it made any request in hand impossible to take back, and a crash that would have cost one 500 halted the guest. During an upgrade's trial it needed a second way, and in a full store a third, which waited 30 s. | The result waits in the engine's state, which is never undone. One step moves it to the store when that is safe, and is tried again each second. The cost is one more part in a backup. |
| The timer's name | The tenant's | A second call of that name replaced the first one's result. So did `CancelTimer(order)`, which is natural for an expiry. | The host names the entry at random, and the tenant's name travels inside it |
| When an awaiting request is answered | Inside the commit that puts its key | A commit in an upgrade's trial had to be skipped, and the request was then never answered. A key that was put before the program replied was missed too. | A commit only marks the request. A later step reads the store, once nothing can be undone. So a key that exists already answers at once, which also gives long polling. |
| The reply's status | Always 200 | A decline looked like an approval to any client that goes by the status. | `Tercet-Await-Status` names a second key. A status line inside the value was rejected, since the value may be a partner's body. |
| An awaiting request in a backup | It gets its 202 | After a move, a repeat would get the 202 for a day, though the outcome had come. | It goes on awaiting |

Only the first row's figure is measured. The other faults were found by reading the prototype against the engine, and each is now a test in `stored_calls_test.cpp`.

A call has no "not after" time. A hold looks just like a slow network, so such a time would not end the race with a program's own timer. A stored call has no such timer.

## Not sent, or unknown

A gateway says "not sent" only where no byte can have left: the connection or its TLS never opened, the origin is not allowed, or the call never got its turn. It takes the mark off for a repeat, and for a result that a former gateway hands over.
A restored guest also takes it off for a call from before the restore, since its original may have sent that.

## Results

Each template, against a bank that ignores keys and takes 4 s, through an upgrade, six crashes, a killed host, a full store and a killed gateway. These are single runs on three cores of a very busy machine, of `test_each_payment_is_charged_at_most_once_and_booked_once_through_every_fault`, which prints the figures. `TERCET_TEST_RATE` sets its rate.

| template, at 15 a second | payments, all booked once | the most that a reply around the upgrade took beyond the bank's 4 s |
| --- | --- | --- |
| C | 483 | 0.10 s |
| Go | 400 | 0.12 s |
| Rust | 322 | 0.07 s |
| JavaScript | 375 | 0.11 s |

No card was charged twice. In each run, 91 to 153 calls were open as the gateway was killed, just after the backlog of the full store had come in, and were booked as unknown. The bank had all but one or two of those, in the three runs that counted.

With `payer.c` on three hosts, the same bank and one upgrade in each run of 10 s, every reply was right. These are single runs too, with the cluster, its clients and the bank on three shared cores.

| payments a second | payments | p50 | p99 | slowest | the upgrade took |
| --- | --- | --- | --- | --- | --- |
| 300 | 3,169 | 4.04 s | 4.06 s | 4.08 s | 0.56 s |
| 1,000 | 10,578 | 4.12 s | 4.23 s | 4.29 s | 0.58 s |

The simulator's story `stored-calls` passed 4,660 seeds, 300 of them with archivers.
Once the rules of rest had landed, a second run of each template gave 0.06, 0.16, 0.06 and 0.06 s, and again booked every payment once.

One bug outlived all of those tests. A backup's new part was held to the size of a list, a few megabytes, so a backup with thousands of awaiting requests could not be restored. It was found by reading, and now has a test.

The first version of the templates' test had a mistake too. It filled the store with ever smaller values, down to one byte, which took four minutes. Its clients repeated their refused payments four times a second meanwhile, until the mock bank in the same process was too slow to answer within 30 s. The calls were booked as unknown, which was true.

## Tests that were replaced

| was expected to fail | now |
| --- | --- |
| `test_an_approval_outlives_the_gateway_that_asked_for_it`, `test_a_charge_that_the_bank_approves_after_its_gateway_has_died_is_approved` | They demanded the impossible. `test_by_default_a_call_that_is_open_when_its_gateway_dies_is_not_sent_again` and `test_a_call_whose_gateway_dies_is_booked_as_unknown_and_not_sent_again` demand the true outcome. |
| `test_no_order_is_cancelled_and_then_charged_after_a_slip` | `test_after_slips_a_plain_call_can_outlast_its_timer_and_still_gets_its_true_result` |
| `test_a_request_that_sleeps_is_served_while_a_call_waits_for_the_archive` | `test_a_lost_archiver_stops_the_clock_of_a_plain_call_but_not_of_a_stored_one` |
| `test_an_upgrade_without_overlap_does_not_wait_for_a_partner` | `test_an_upgrade_that_a_plain_call_outlasts_is_refused_and_loses_nothing`, and `test_an_upgrade_does_not_wait_for_the_bank_and_the_new_program_books` in each language |
| `sim.open-bug.outputs-behind-a-result` | The same story checks every answer, and no longer demands a reply in the pause. `outputs-behind-a-stored-result` demands that. |
