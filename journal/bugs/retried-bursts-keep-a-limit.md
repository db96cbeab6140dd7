# Bursts that are repeated after a 503 keep a guest's limit

Script: `retried-bursts-keep-a-limit`

Found by: a tester of [the mend of overloads in bursts](an-overload-that-was-the-generators.md). **It is open.** Commit 9f02c04a has it too.

**How it shows.** Once a second a client sends a burst that is a fifth of what the hosts can run, and it repeats each 503 after its `Retry-After`. Nothing is refused until one large batch comes.
From then on most attempts get 503, and jobs waited 5 to 19 s, for the 40 to 60 s that a run had left. The limit should be lifted some 3 s after the load falls.
On a busy machine that happened in 1 of 5 runs, and in 1 of 3 at commit 9f02c04a.

In exact time it does not end at all. Hosts that can run 190 requests a second serve about 18 of the 38 new ones, so those that wait grew from 850 to 1,700 in 40 s.

**The cause, by reading.** Every 503 says `Retry-After: 1`, so all that was refused comes back as one burst. The limit admits 96 ms' worth of a burst.
`CapacityMeter::time_bursts` counts the repeats as load that is offered, finds more than the hosts can run, and cuts again.

**What was tried.** We changed when the simulated clients repeat, as a gateway could have them do. The scene is the test's, for a minute: 38 new requests each second, and one batch of 1,140.

| a refused request comes again after | at the end |
| --- | --- |
| 1 s | 2,042 wait, and 17 a second are served |
| 1 to 3 whole seconds, or 1 to 10 | just the same |
| 1 to 30 whole seconds | None waits, and none was refused after 15 s. One waited for 41 s. |
| 1 s and a random part of another | None waits, and none was refused after 24 s. The longest wait was 10 s. |

Whole seconds keep the repeats in bursts, so a spread `Retry-After` helps only if it is long enough to bring their rate under the hosts'. That grows with the backlog, and would keep every client away for up to half a minute after any overload. It was not kept.
The gateway could get the last row by holding each 503 for a part of a second. That was not built: in an overload it would hold thousands of connections, and the replies behind those refusals.
The meter could make no cut while the hosts are mostly idle, but they are idle in a real overload of bursts too, whose answers would be late again.

So a client should add a random part of a second to each wait.

**The test.** `OverloadedHosts.OpenBugTakeLightBurstsWholeAgainThoughWhatIsRefusedIsRepeated` is expected to fail.
