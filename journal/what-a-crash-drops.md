# What a crash drops

## The problem

A handler replies, charges a card by a plain call, gets the approval, and runs out of memory before it books. Requests may have filled that memory. The guest started again, and its log had a stack trace and nothing of the charge. The status showed nothing at all, since `crashes` counts only those that are undone.

Nobody can finish code that crashes. [Ballast and an overdraft](bugs/work-query-crashes-a-full-go-guest.md) only move the size at which it happens. So this is a limit, which stored calls avoid, and what Tercet says of it must be true and enough to settle by.

## The options

| option | why not |
| --- | --- |
| Log each result that comes after the crash. | This was the first draft. It says nothing in the very case above, where the result came first and the crash followed from it. |
| Name the results that no commit has followed. | That guesses which commit is a booking. Another request's commit would hide a lost charge. |
| Keep the open calls whole until the program rests. | A busy program never rests, and its snapshots would hold card numbers for longer. |

## The decision

A result counts from when the program is given it until the program next rests, which is [the rule for owing](rest-instead-of-guesses.md). The engine keeps the origin, the idempotency key and the status of the last 100, and a count of all. When the program crashes for good or is forced out, the log names them as *possibly* unbooked. A result that comes later gets its own line. The counts reach the status in the output that already says how full a guest is.

The list is exact for a quiet program. For one that never rests it has booked results too, and an unbooked one that is older than 100 others is only counted. The log says so.

## Tests

The expected failure `test_work_after_a_reply_ends_though_requests_have_filled_the_memory` demanded the booking, which cannot be had. `test_the_status_and_the_log_name_the_charge_whose_work_ran_out_of_memory` plays the same scene after one charge that is booked. It demands that the log has the bank's key of the lost charge, and not that of the other. `DroppedWorkTest.*` has the other cases.
