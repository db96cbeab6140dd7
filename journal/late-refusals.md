# Late refusals

## The problem

A gateway at twice its capacity kept 67 to 108% of it, but [by serving every connection in turn](ending-a-flood.md). So what it admitted waited 400 ms, and the aim is a p99 of 250.
It also had nine devices against overload, three of which decided whom to refuse: `AdmissionControl`, a `LoadShedder` inside that, and the protocol's `Overload` inside that.

All figures here are from one machine that others kept at a load average of 70 to 140, where one core's capacity moved between 18,000 and 52,000 replies a second. Each is one run. In floods the gateway had a higher priority than that other work.

## The arithmetic

Clients that each wait for their reply keep N requests under way. Served in turn at C a second, each waits N / C, and no order of service changes that mean. To shorten the wait of those that are served, others must wait longer, and not be served.

| what the others get | verdict |
| --- | --- |
| A refusal at once | By the profile it costs two thirds of a reply, and frees the connection for the next request. At twice the capacity, nothing is left for replies. Not built. |
| No connection | It is free. But the client times out and retries, the retry that gets in is a second old, and every guest's new connections wait in the same line. Kept only as the last resort that it was. |
| Nothing, while the newest are served | The same timeouts, and each costs a new connection. Not built. |
| **A refusal after 0.8 s** | The connection rests meanwhile, and the client hears 503 before a timeout of 1 s. |

With a wait of 120 ms, and R refusals and S replies a second, 0.12 S + 0.8 R = N, and S + 2/3 R = C. For C = 50,000 and N = 12,000 that is 8,000 refusals and 89% of the capacity.
As N grows, so does R. So refusals must be earned, at one for three replies, which keeps 82%. Beyond about 0.3 C connections the wait grows again.

The shedder's targets and runs are gone, and the gateway no longer uses `Overload`. Its patience of 500 ms was too long: at twice the capacity the wait is over 300 ms by then. A queue now stands after 150 ms if it has not shrunk, which a stall's queue does.

## What it gave

One core, 16 guests, clients that do not pipeline and retry after 1 s.

| | offered, and connections | replies a second | p50, ms | p99, ms | tries that timed out |
| --- | --- | --- | --- | --- | --- |
| before | 78,000 on 10,000 | 24,571 | 383 | 1,252 | 3,018 |
| after, just before that run | the same | 22,483 | 147 | 1,111 | 5,073 |
| after, when its best had just been 43,971 | 87,942 on 8,000 | 53,170 | 131 | 299 | 172 |
| after, when its best had just been 35,319 | 70,637 on 10,000 | 29,118, or 82% | 106 | 357 | 1,312 |

**A p99 of 250 ms is not shown.** In the first two rows the core gave about 27,000, so 10,000 connections were too many. In the last two the generator itself was 107 and 57 ms late at p99, and a quiet guest's p99 went from 37 ms to 69, and from 72 to 135.
We take the timeouts for connections that came faster than they were accepted, and overflowed the kernel's queue of 4,096. A retry that is admitted counts from its first try.

On 20,000 connections the generator collapsed, with either build: the gateway had no queue, was four fifths idle, and was sent 100 to 300 requests a second.
That aim cannot hold there in any case. The gateway keeps 16,000 connections under this machine's limit on open files, so the other clients must time out.

## The intake limit stays

We cut it down to its pause: read nothing while the core thread has had no break for 32 ms. In the promise check's floods, beside the old build, a quiet guest's p90 was then 0.7 s to never, against 0.4 to 0.8 s.
And one flood of 22,784 requests had no refusal, most likely since its queue had moved to the core again. With the limit back, the new build failed `quiet-hardly-waits` twice and the old one four times, at a load average of 87.
The limit did take over the separate refusal for 64 MiB that wait for the core. So seven devices are left: the fair queue, the handshake queue, admission control, the intake limit, the upload pacer, the frame allowance and overdue requests.

## Clients that have gone

A request can wait unsealed for 2 s, at its owner or for one. It used to be sealed although its client had gone, and then its retry too. Now each client thread looks every 100 ms for requests that are 250 ms old and whose clients
have closed or cancelled. It sends a *withdrawal* after them, which takes the same hops. Polling costs a request nothing, where a callback would need a table of each connection's requests.

A withdrawal tells nothing new about hosts. Whether it works depends only on the tick on which the request is sealed, and the guest's clock shows that anyway.

## Retries were multiplied after all

We believed that retries joined their originals. But a retry had to be the same in every byte, and one at another gateway has another `Host`. It now joins by the key table's own rule. A retry with `respond-async` never joined, and now does.

The bench had hidden this. It opened connections for only 200 ms of requests, whatever `--connections` said, so in one run 2,354 of 7,349 tries reached a gateway. `--connections-for` lifts that.

`benchmarks/cluster/run retries`, 500 requests a second with tries of 1 s, over three gateways:

| | bytes to hosts for each request | retries for each |
| --- | --- | --- |
| no fault | 2,016 | 0 |
| all hosts stalled twice for 2.3 s | 2,055 | 3.01 |
| every reply takes 1.2 s | 2,025 | 1.02 |

In the last case the old build had 3,298 requests unanswered after 11 s, and lost some. In the second it had sent only 4% more, by the bench with fewer connections, since a guest whose hosts are stalled refuses.
