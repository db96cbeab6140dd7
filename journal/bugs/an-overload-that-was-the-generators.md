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

So the script still fails where its generator cannot keep up. `benchmarks/cluster/run shedding` holds the promise with a generator that can.

Against a server that answers at once and does nothing else, that generator reported a p99 of 679 and 1,754 ms on a busy machine. The script allows 300.
Nor could any server pass it under bursts that are half a second apart: to answer in 0.3 s, hosts may be busy for 60% of the time at most, and the script asks for 70%.

**A bug was real all the same**: an overload in bursts was shed badly. The limit grew until one burst was more than the hosts ran in 128 ms. Their average load was still under their capacity, so no cut came, and steps were late. When one did come, it left next to nothing of a burst.

We tried two changes on simulated hosts that can run 190 requests a second, and are offered 570. These are the third to eighth spans of 10 s:

| | steady: served/s | bursts of 500 ms: served/s | their p99 by span, ms |
| --- | --- | --- | --- |
| as it was | 170 | 58 | 285 to 1,404 |
| the limit may be saved up for 128 ms, not 43 | 139 | 83 | 305 to 945 |
| a cut is measured against the limit, not what it admitted | 168 | 125 | 1,141 to 6,840 |
| both | 137 | 133 | 1,136 to 1,693 |

None keeps the promise, so none was kept.

**The mend.** The throttle tells from a guest's own arrivals whether they come in bursts. If so, its limit is saved up for 96 ms, and so is a limit on the size of a burst. The meter times each burst, from its saving until the hosts have nothing left.
One that took over 96 ms, with no stall, brings a cut, but only if the guest is offered more on average than that pace would serve. So a client whose bursts the hosts can run is not refused for ever. A cut is the same slip as before, and the bound is unchanged.

| 570 a second, in bursts every | served/s | p99 from the second span of 10 s on, ms |
| --- | --- | --- |
| 125 ms | 136 | 157 |
| 250 ms | 68 | 157 |
| 500 ms | 35 | 158 |
| 1 s | 18 | 154 |

**The cost.** The table's first figures: hosts that answer within the allowance must rest between two bursts, so 35 a second are served where 58 were. Once the load is down to bursts that they can run, the limit takes up to half a minute to let those through whole.

**What is left.** The script still fails. On four cores it had a p99 of 3.1 and 8.1 s, and in the second run its generator got only a third of its requests answered or refused. The first bursts are admitted whole, and take as long as they take: up to 4 s in this scene. Bursts more than a second apart, or that are under three quarters of a guest's requests, are treated as before.

Those two figures are worse than the 1.7 to 2.3 s above, so we ran the script in turn with the mend, with its detection of bursts turned off, and at commit 9f02c04a. The hosts had one core, and the rest shared four, on a busy machine. Builds and tests crowded the same five cores during the first three rounds.

| | p99 in s, crowded | served/s | p99 in s, afterwards | served/s |
| --- | --- | --- | --- | --- |
| with the mend | 3.2, 5.8, 4.0 | 396, 819, 520 | 3.0, 2.0 | 809, 998 |
| without it | 4.8, 7.1, 4.1 | 701, 1,040, 484 | 2.9, 1.7 | 835, 958 |
| 9f02c04a | 14.9, 9.2, 15.8 | 1,572, 1,258, 1,002 | 2.7, 2.9 | 958, 968 |

All fifteen runs failed. The p99 follows the crowding, and the mend neither helps nor harms it by more than two runs differ. So it stays. On crowded cores fewer requests were served than at 9f02c04a, with or without it.

**Tests.** `OverloadedHosts.AnswerWhatIsAdmittedPromptly*` holds a steady overload to a p99 of 250 ms and 80% of the capacity, in exact time. `OverloadedHosts.AnswerWhatIsAdmittedOfBurstsPromptly` was expected to fail. `TakeBurstsWholeAgain*` and `RefuseNothingOfBursts*` hold the other side. `OverloadedHosts.OpenBug*` has the first bursts, and is expected to fail.
