# The fetch of a pause's log choked a thin link

Script: `fetch-of-a-pause-chokes-a-thin-link`. The scene was rebuilt from the tester's description.

Found by: a tester of [the mend that added that fetch](parking-let-a-gateway-cut-its-log.md#mended-the-gateway-changed-during-the-pause).

**How it showed.** One seat was down, tens of MB were parked, and the gateway changed. The link from one of the other two seats was thin. New inputs then waited many seconds for their 202, for as long as the fetch went on.

**The cause.** The gateway asked again after a second, whether or not that seat had answered. At 200 KB/s an answer takes longer, so the answers piled up, and the seat's votes waited behind them.

**The mend.** A seat has one `FetchEarlier` open at most. After an answer it rests for four times what that took beyond 50 ms, so a fast link is used as before.
A request is given up when its session ends, or after 10 s. That seat is asked again 2 s later. After a second loss in a row it waits 8 s, since the answer itself may have ended the session.

**Measured** on real processes, once each, while that wait [still grew to 512 s](a-fetch-slept-for-minutes.md), with 40 MB parked and a proxy that passed 200 KB/s from seat to gateway. For 30 s after the gateway's restart, a client asked for one 202 after another, with 0.1 s between.

| thin links | size of each parked input | 202s, before and after | median wait | longest wait |
| --- | --- | --- | --- | --- |
| one | 100 KB | 5, 222 | 3.2 s, 0.02 s | 15.3 s, 2.1 s |
| one | 900 KB | 17, 204 | 2.1 s, 0.02 s | 3.6 s, 3.6 s |
| both | 100 KB | 24, 121 | 1.0 s, 0.02 s | 2.1 s, 2.1 s |

In the first two scenes, with the mend, both disks were then wiped, and no parked input was lost.

**Tests.** `SpareFetcherTest.AsksNoSeatThatHasYetToAnswer`, `LetsASeatRestAfterASlowAnswer`, `RepeatsARequestThatWasLost` and `AsksAgainInANewSession*`.

**The cost.** If both links are slow, the fetch takes up to five times as long. Until it is over, two lost disks still cost the parked inputs.

**What is left.** One answer still holds its link while it is sent: 256 KiB, and the rest of the entry that crosses that bound. If that takes seconds, the seat is down for a moment. With both links as thin as above, the client still spent half of its time in waits of over 0.2 s.
