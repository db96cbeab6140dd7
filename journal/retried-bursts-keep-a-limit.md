# Bursts that are repeated after a 503 keep a guest's limit

Script: `retried-bursts-keep-a-limit`

Found by: a tester of [the mend of overloads in bursts](an-overload-that-was-the-generators.md). **It is open.** Commit 9f02c04a has it too.

**How it shows.** Once a second a client sends a burst that is a fifth of what the hosts can run, and it repeats each 503 after its `Retry-After`. Nothing is refused until one large batch comes.
From then on most attempts get 503, and jobs waited 5 to 19 s, for the 40 to 60 s that a run had left. The limit should be lifted some 3 s after the load falls.
On a busy machine that happened in 1 of 5 runs, and in 1 of 3 at commit 9f02c04a.

In exact time it does not end at all. Hosts that can run 190 requests a second serve about 18 of the 38 new ones, so those that wait grew from 850 to 1,700 in 40 s.

**The cause, by reading.** Every 503 says `Retry-After: 1`, so all that was refused comes back as one burst. The limit admits 96 ms' worth of a burst.
`CapacityMeter::time_bursts` counts the repeats as load that is offered, finds more than the hosts can run, and cuts again.

**Not tried**, for lack of time. `Retry-After` could be spread, though it counts in whole seconds. Or the meter could make no cut while the hosts are mostly idle, but they are idle in a real overload of bursts too, whose answers would be late again.
Meanwhile a client should add a random part of a second to each wait. That has not been tested.

**The test.** `OverloadedHosts.OpenBugTakeLightBurstsWholeAgainThoughWhatIsRefusedIsRepeated` is expected to fail.
