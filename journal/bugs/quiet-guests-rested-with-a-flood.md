# Quiet guests were left unread along with a flood

Script: `tests/promises/run.py --timed --episodes quiet_beside_flood:deep quiet_beside_flood:wide`

Found by: the long check of the promises, rule `quiet-hardly-waits`

**How it showed.** On a gateway with 5% of a core, a guest with 30 requests a second had a p90 of 0.3 to 0.9 s beside a flood.

**The cause.** We timed each stage of its requests. While the core thread was behind, the client threads read nobody, for up to 0.3 s at a time. Only the reading between those rests was shared out fairly.

**The mend.** During a rest a thread still reads the guests that have lately sent it under 200 requests a second, up to 32 requests for each tick. It reads new connections too, until a flood comes by them. The 64 MiB that may wait for the core thread still stop everything.

The p90 of the quiet guest's wait to be read fell from between 58 and 120 ms to between 25 and 59, in three and four episodes.

**What was left.** The core thread itself. On a machine whose load average was twice its cores, a tick's frames took about all of the millisecond that the gateway had in every 20. What had been read at the start of a flood then kept it busy for 0.2 s, the quiet guest's steps were late, and it climbed the ladder. Its p90 was still 0.35 to 0.45 s in two episodes of eight. In a long check it failed both episodes, at load averages of 53 and 127 on 32 cores, with waits of up to 1.5 s. No quiet guest was refused.

We tried to hold the threads to a lower limit, with what they read beyond it made up for later. At 8 requests a tick the p90 was 0.13 to 0.23 s, but the gateway served a quarter as much, and busy guests waited 10 s. At 32 nothing was gained. Nor was anything gained by lowering the limit as soon as a thread misses ticks. None of these was kept. The core thread would have to serve its guests in fair shares too, and hosts' frames with them.

**The tests.** `ClientThreadsTest.AQuietGuestIsReadWhileTheCoreIsBehind`, and for its bounds `RequestBatcherTest.AFewRequestsOfQuietGuests*` and `NewConnectionsAreRead*`.

**The cost.** One lookup in a small table for each request.

## The core thread's own queue

**The cause.** The core thread took each parcel of requests to its end. Until then it looked at no other parcel, no tick and no host.

**The mend.** It breaks off after 4 ms. What is left over waits by guest, with whatever comes next. Between turns of its loop the thread then takes one request of each guest in turn.
With 16 MiB left over it takes no more from the client threads.

That alone gained nothing on real processes. A quiet guest waits at each stage of its way for whatever lump of the flood is in that stage, so its wait follows how much of the flood is served.
So we tried rations: a thread that was kept off its core took only a few dozen requests of each guest at a time, and the client threads rested while it had many left.

| a gateway with 5% of a core, on a busy machine | the quiet guest's p90, ms | the flood's replies a second |
| --- | --- | --- |
| with no flood | 47 to 72 | |
| as it was | 203 | 6,600 |
| with turns alone | 259 | 8,100 |
| with rations of 48 | 107 and 105 | 2,100 and 1,700 |

Rations were not kept. With 24, the gateway no longer got to the 5,000 refusals that `test_gateway_overload.py` waits for. With 48 the long check still failed, on crowded cores: its flood is heavier, and is served at only about 800 a second anyway.

**What is left.** The wait on real processes. The long check has not run on a quiet machine since.
In its last run on one, before this mend, the quiet guest had ten late steps and reached rung 5, so the gateway's stalls still cost slips. By reading, a copy that lay unread can count as late for a step that the stalled gateway never judged.

**The tests.** `ClientThreadsTest.AQuietGuestDoesNotWaitForASlowCoreBehindAFlood`, which was expected to fail, and `ASlowCoreTakesAllOfAFloodInOrder`.
`StarvedGateway.OpenBugKeepsAQuietGuestsWaitShortBesideAFlood` is expected to fail. It has no flood, since a simulated gateway works in no time. In its place the gateway stalls for 0.2 s in every 0.23, and the quiet guest's p90 is 0.43 s.
With 0.2 s in every 0.26 it is 0.24 s. So the test shows what such stalls cost a guest, and a mend that shortens them would show only in the long check.

**The cost.** A look at the clock for every eighth request, and one more copy of each that is left over. On a gateway that is stalled or full, such a request may go into a later batch than it did.
