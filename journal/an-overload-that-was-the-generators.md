# An overload in which all seemed to wait

Script: `overload-makes-all-wait`

Found by: the audit of commit 9f02c04a

**How it showed.** Seven guests whose hosts share one core were offered 7,000 requests a second, about three times what they could run. The script reported a p99 of 2 s, with that core half idle.

**The cause is the script's generator**, one Node process. It needed all of a core, fell 300 to 600 ms behind, and then sent and read in bursts of that length. It counts its own delay. And a throttle saves up only 43 ms of its rate, so it admits little of such a burst, and the hosts rest between two.

The same scene, on a busy machine:

| generator | p99 | the hosts' core was busy |
| --- | --- | --- |
| the script's, five runs | 1,700 to 2,300 ms | 47 to 63% |
| the same program, one process for each guest; two runs | 171 to 789 ms by guest, 282 or less for 10 of 14 | 92 and 95% |
| `tercet bench`, two runs | 166 and 279 ms | 96% |
| `tercet bench`, at commit 9f02c04a | 158 ms | 94% |

**Nothing was changed**, and the script still fails where its generator cannot keep up. `benchmarks/cluster/run shedding` holds the promise with a generator that can.

Against a server that answers at once and does nothing else, that generator reported a p99 of 679 and 1,754 ms on a busy machine. The script allows 300.
Nor could any server pass it under bursts that are half a second apart: to answer in 0.3 s, hosts may be busy for 60% of the time at most, and the script asks for 70%.

**What is left** is real all the same: an overload in bursts is shed badly. The limit grows until one burst is more than the hosts run in 128 ms. Their average load is still under their capacity, so no cut comes, and steps are late. When one does come, it leaves next to nothing of a burst.

We tried two changes on simulated hosts that can run 190 requests a second, and are offered 570. These are the third to eighth spans of 10 s:

| | steady: served/s | bursts of 500 ms: served/s | their p99 by span, ms |
| --- | --- | --- | --- |
| as it is | 170 | 58 | 285 to 1,404 |
| the limit may be saved up for 128 ms, not 43 | 139 | 83 | 305 to 945 |
| a cut is measured against the limit, not what it admitted | 168 | 125 | 1,141 to 6,840 |
| both | 137 | 133 | 1,136 to 1,693 |

None keeps the promise, so none was kept. A limit on the size of a burst would, but a client whose bursts the hosts can well run would then be refused for ever.

**Tests.** `OverloadedHosts.AnswerWhatIsAdmittedPromptly*` holds a steady overload to a p99 of 250 ms and 80% of the capacity, in exact time. `OverloadedHosts.OpenBugAnswerLateWhatComesInBursts` is expected to fail.
