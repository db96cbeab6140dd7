# Fair shares of a gateway

## The problem

[The first answer to overload](a-gateway-out-of-cpu.md) spared a quiet guest the refusals, but did not serve it. In the promise check's `overload` episode a gateway has 5% of a core, and one
of its guests is flooded. The quiet guest beside it, at 30 requests/s, waited 2 to 3 s at the median.

There were two causes. A round of the poller took 32 of the flood's connections, each with 128 requests, and that could take a second. And triage judged guests by what it had *read* of them,
which under a flood says little about what they offer. Loads, levels, debts, a controller and an allowance had grown up to make up for that.

## The choice

Give each guest a line of its own, and serve the line that has had least of the loop's time (`net/fair_queue.h`). That is start-time fair queueing. It is always on, so there is no mode to enter.

Then nobody needs to work out who is to blame. A guest whose own line stands is asking for more than its share, and is refused while that line is too long, much as in FQ-CoDel.
`triage.cpp` went from 103 lines to 28. It keeps one token bucket, for the promise that 200 requests/s are never refused.

The lines must be ours and not the kernel's, so epoll is now edge-triggered. That removed two of three epoll sets, the marker that timed them, and the acceptor's pacing. We considered an epoll
set for each guest instead, and did not build it: it costs a system call more in each turn, so it would have to be switched on and off.

No host has a say. A guest is charged the time that its requests take to read, and a fixed 5 us for each that is admitted. What its replies really cost is not measured.

## What went wrong on the way

Each step is three or four runs of the episode, on a shared machine. Which other guests share the gateway differs from run to run, so only large differences count.

| build | the quiet guest's median, s | what we learned |
| --- | --- | --- |
| before | 2.4 to 2.5 | |
| a line for each guest | 0.26 to 1.15 | The flood's first reads were made among the new connections, before we knew whose they were. |
| a new connection's first read is 1 KiB | 0.34 to 1.10 | A trace showed that whoever was being served when the process was stopped paid for all 19 ms. |
| a turn is charged 500 us at most | 0.25 to 1.31 | Busy guests' clients time out and connect again, so the quiet guest's new connections wait. |
| new connections may have half | 0.26 to 0.38 | |

We tried a short queue again, at 150 ms, and were wrong again: 73,857 replies/s of 120,000, where the old code served all. We suspected two things and changed both. A socket that waits was
reported for every packet, which was about 5% of the profile, so it is now muted until its turn. And a refusal is answered in the guest's own turn while a reply is not, so being refused looked
*dearer*, hence the 5 us. The next run was no better, and part of it had a rival for its core. So neither change is shown to help. The target went back to 300 ms.

## The result

`tests/promises/run.py --timed --rate 2500 --episodes overload`, seeds 11 to 20, five at a time. These are the quiet guest's requests during the flood.

| | passed | median, s | tries that timed out |
| --- | --- | --- | --- |
| before (8e54b5c) | 10 of 10 | 2.0 to 3.1 | 43 to 66% |
| after, eight runs | 8 of 8 | 0.31 to 0.71 | 8 to 25% |
| after, the two runs with the busiest guest and a probe on that gateway too | 2 of 2 | **3.0 and 6.1** | **57 and 71%** |

Seeds 1 to 10, on nearly the same build, all passed too, with medians of 0.26 to 0.66 s. In none of these 30 runs did the gateway lose its guests.
The quiet guest makes an outbound call for each request, and one try in five waits only 0.3 s.

With a whole core, in `gateway-overload`, the quiet guest's p99 at 160,000 and 240,000 offered fell from 279 and 250 ms to between 20 and 30. Beside 300 connections that pipelined
requests for a guest that does not exist, it fell from 605 ms to 22 (one run).

Normal load is the same. Two half-size clusters ran at once, twice:

| | replies per CPU-second, before | after | p99 ms, before | after |
| --- | --- | --- | --- | --- |
| busy | 17,147; 18,014 | 17,125; 18,022 | 15.9; 14.1 | 16.2; 14.2 |
| uneven | 10,834; 12,092 | 10,822; 11,994 | 17.5; 17.3 | 17.7; 17.3 |

## Keeping 90% is still missed

`benchmarks/cluster/run gateway-overload --seconds 10`, in replies/s. The machine's own speed drifts by half within minutes, so this does not show that the new code is faster.

| offered | 120,000 | 160,000 | 240,000 | kept at 240,000 |
| --- | --- | --- | --- | --- |
| before | 119,919 | 157,478 | 107,824 | 68% |
| after | 119,816 | 159,596 | 162,879 | 100% |
| after | 120,242 | 112,995 | 112,854 | 94% |
| after | 116,018 | 138,943 | 104,044 | **75%** |
| after, on a quiet machine | 109,050 | 143,032 | 128,085 | **89.5%** |
| the same | 120,210 | 122,815 | 127,372 | 100% |
| the same | 119,820 | 157,691 | 133,744 | **85%** |

Load generators left over from a failed run were spinning on seven cores during the first four rows, and during seeds 11 to 20 above, before and after alike. The last three rows are at d6218b1,
without them. There 240,000 is 1.5 to 1.9 times the best, and the quiet guest's p99 was 18 to 28 ms at every load.

At 240,000 few are refused. The rest wait at the clients, for 11 to 20 s at p99. With the 150 ms target the whole excess *was* refused: p99 was 548 ms, and 62,344/s were served.
A refusal costs about 3 us and a reply about 8. The profile of a refusal is flat: the kernel, TLS, the parser, copying. We now make its body only once, a saving too small to see here. To refuse half the load and keep 90%,
it would have to cost under 1 us, which is less than the kernel and TLS take. **The only refusal that is cheap enough is not to read.**

So we tried refusing at most one in four, on gateways with a fifth of a core, side by side. At 30,000 offered it served 22,923/s against 18,344. At 40,000 its run failed, with requests
unanswered after 30 s, where three in four served 10,966/s and the old code 12,905. At 70,000 those two failed in the same way. Not kept. Giving handshakes less of the core (niceness 15) gained 3 to 9% in single runs, at the cost of
quiet guests' new connections. Not kept either.

## Not solved

- **A storm of new connections.** In the two bad runs, over 2,000 requests/s without pipelining met 5% of a core. Their clients timed out and came back, and a new connection belongs to nobody until it has been read.
  The flood's last requests also wait longer now, so those episodes lasted 17 and 21 s, against 5 before. We tried closing, unread, connections whose clients had gone while they waited to be accepted. Two such runs, at twice the rate,
  gave medians of 1.8 and 2.7 s. That proved too little to be worth dropping clients that only close their own side.
- A tenant with many guests on one gateway has many shares.
- None of this has been run at the fleet.

## Details

The manual had these until release 0.2.0, and now gives only what a user needs.

### The rules for clients

The limits on TLS hold at every port. An admin port takes 1,024 connections, and a port for links 1,024 that have yet to say who they are.

A client thread that runs out of CPU shares out its time:

- New connections may have half, and each guest an equal share, however many connections it has.
  A connection counts as that of the guest which it last asked for. Those that last got a 401, a 404 or a 421 have one share between them.
- So a guest that asks for less than its share hardly waits, and a flood queues behind itself.
- A guest's queue *stands* once its requests have waited over 50 ms to be read for 150 ms, and the wait is not shrinking. The queue that a stall leaves behind does shrink, and refuses nothing.
- While it stands, a request that has waited over 120 ms gets 503 and `Retry-After`, and is not saved. A guest below 200 requests/s is never refused for this.
- That refusal is sent late, 0.8 s after the request arrived, and whatever else the connection asks of that guest meanwhile shares it. So the connection rests, and the others are served in time.
  A client that gives up sooner does not see the refusal.
- Refusals take time too. So beyond the first thousand, at most one request in four is refused, or one in two of those that are pipelined. If that is not enough, the wait grows.
- A guest that is above that rate and whose requests wait over 400 ms gets no more connections: the first request on a new one gets 503 at once, and it is closed. Nor does a guest with a queue get the last sixteenth of the port's places.
  Each thread turns away about 500 a second. Meanwhile the kernel queues only 128, and other clients must repeat their SYN.
- A gateway that is too starved to answer the controller loses its guests, and what waits there gets 503.
- Clients' TLS handshakes get about a sixth of a core that they must share with requests. The newest goes first.

`tercet_gateway_queue_seconds` is the longest such wait, and `tercet_gateway_shed_total` counts the refusals. A client with few requests under way makes no long queue
in the gateway, so it is slowed and not refused. Shares are for each guest, not each tenant. All new connections wait in one line, so a flood of more than the gateway can keep
delays every guest's new connections, often by seconds. Those that are open are not affected. There is no limit for each client address. On an open network, put the gateways behind something that limits floods.

A request is **withdrawn** if it has waited 250 ms, no host has seen it, and its client has closed its side of the connection or cancelled its HTTP/2 stream. It gets 503, and is not saved. That holds wherever it waits:
in its socket, for a guest that is recovering, for an owner that can be reached, or at the owner after a hop. A request that has been sealed takes its course, so a client that gave up must still treat the outcome as unknown.

A retry **joins its original** if that has a key and has been owed its answer for 200 ms, and if the key table would take the retry for a repeat: it has the same key, credentials, method, target and body. Both or neither must prefer `respond-async`.
It is then not logged again, counts against no limit, and gets the original's answer, as a replay. So a client that times out and tries another gateway adds nothing to what hosts are sent.
At most 16 join one original. Any other repeat goes to the guest's key table.

Headers about the connection or the body's framing reach neither the guest nor its client. Nor does the caller's bearer
token reach a guest that was deployed with one. A guest cannot set `Date`, `Idempotent-Replayed` or `Tercet-Gateway`.
`Prefer: respond-async` without a key is ignored, because the reply could never be fetched.
