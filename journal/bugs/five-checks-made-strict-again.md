# Five checks that had been eased, and a test that failed on busy cores

Script: none. Found by: reviewers, who compared the tests with those of commit 9f02c04a.

| check | how it had been eased | what it is now |
| --- | --- | --- |
| `passing-queue` | A scene that refused requests was told again on easier disks. | As at 9f02c04a. |
| `slow-replicas` | Any cut was allowed after a late step. | The old check forbade every cut, though the documents ask for one when a queue stands. So a cut is allowed only if the hosts' own traces show that too: eight recent requests that waited 43 ms or more for two replicas. Seeds 361, 458 and 1568 have 11, 16 and 23. |
| The audit of a parked batch | A later gateway could park any batch that had been decided. | It may not if a batch was saved that the first sealed after its decision, for that saved the decision too. The old rule took every batch that a later epoch of the same gateway parked for one that it had decided otherwise. |
| `no-hurried-descent` | Any hold could end early for 5.7 s after a cut. | The old rule was wrong: at 9f02c04a too, a cut ends a hold that begins while its queue goes. But nothing is admitted meanwhile. So there is no excuse once a request has been served since the cut, 3 s or more before the last status on the lower rung. A new forgery shows that. |
| `weeks` | It ended all drift before its days. | It keeps the drift. [The seed that failed was a bug](a-key-after-a-drifting-sleep.md). |

**`ThrottledGo.test_a_crash_costs_only_the_request_that_was_read_last`** failed now and then with 503s, and in four runs of four on a starved core. Its twenty clients never rest, so such hosts are overloaded, and the gateway rightly [sheds load](../../docs/network.md#overload). The test was wrong.
A client now asks again after a 503 with `Retry-After`, and after nothing else. It still sends no key, so the count shows a refused request that ran. The final answers must be just as before, and any refusal needs a slip that accounts for it.

**A forgery of the promise check was missed** when a run began with a blackout. It forges a slip that is lost with its gateway alone, but the record's true faults of those seconds took the leader too, which is excused. The forgery now replaces those faults, as it does the statuses.
