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

**What is left.** Under the script's bursts the gateway's own measure had 70 to 89% of replies within 250 ms, and all within a second. So an overload that comes in bursts of half a second is shed less well than a steady one.

**Test.** None. No short one was found that fails every time.
