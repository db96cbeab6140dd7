# Sharing a gateway

## The problem

A guest that shared only a gateway with another could signal to its clock, and large bodies delayed it. At 1633007, beside 64 connections that posted 1 MiB bodies, a quiet guest's p99 was 187 ms, against 22 ms
with the flood on another gateway. `tercet leak --senders same-gateway` read 8.8 bit/s from the guest's channels together, under scheduled release.

An input's tick was the one in which the loop read it. Nothing limited a guest's bytes. And a megabyte was encrypted and written in one piece, while every timer waited.

All figures here are from one machine, which others kept at a load average of 40 to 70 on 32 cores, with the receiver's gateway pinned to a core. Each is one short run. Noise helps the defence, so they can
show that something leaks, and are weak evidence that it does not.

## Receive times

The kernel stamps each packet, and `recvmsg` returns the stamp of the last byte read. `Loop::received_at()` gives that to whatever callback is running, so TLS and the HTTP client needed no new parameter.

The stamp alone was not enough. A tick must also wait until the sockets have been read: without that, the test that replays the same arrivals under a busy loop fails. And the order of reading depends on the load, so a batch is sorted.

We had hoped that reading a request at a time would give each its own stamp. It does not. Of three writes 50 ms apart, read four bytes at a time, all had the time of the third, with `SO_TIMESTAMPNS` and with `SO_TIMESTAMPING`. The kernel merges
what waits in a socket. [That leaves a channel](#pipelining-is-not-solved).

## The allowance

The first plan was a token bucket on each guest's line of sockets. We dropped it on paper. 64 connections would each get a slice in turn, so all 64 bodies would be finished in the same quarter of a second, and with 500 connections none would be
finished before its timeout. So a request instead takes its turn at its head, by its declared length, and is then read at full speed. Requests of up to 4 KiB skip that, so a payment pays nothing and never queues behind an upload.

Outputs cannot be limited at the gateway: by then three copies have crossed the network and been compared. So the replica's engine makes the guest wait, in virtual time.

With both, and large writes in slices, the quiet guest's p99 was 20.5 ms beside the flood and 19.9 apart. `same-gateway` fell to 0.03 bit/s (bound 0.51).

**That figure flattered us.** The sender was over its allowance, so its 1s spilled into its 0s. We added `same-gateway-paced`, which sends one body of 512 KiB for each 1, and stays inside it.

## A fixed place, or a drawn one

The plan was a fixed place in the tick for each guest, and a timer that goes before all other work. We built that, and the same with a place that is drawn for each step from 2 ms. The two ran side by side, 40 s a trial.
These are bits a second, with 95% upper bounds.

| sender | read on | fixed place | drawn place |
| --- | --- | --- | --- |
| `same-gateway` | the guest's channels together | 0.72 (1.51) | 0.00 (0.15) |
| | release times alone | 0.84 (1.61) | 0.00 (0.13) |
| `same-gateway-paced` | together | **5.62** (8.47) | 0.00 (0.13) |
| | release times alone | **5.03** (7.90) | 0.22 (0.64) |
| `same-gateway-requests` | together | **3.60** (4.97) | 0.00 (0.09) |
| | release times alone | **3.39** (4.82) | 0.00 (0.14) |

A later run of the drawn place, at 100 s a trial, gave 0.03 (0.17), 0.01 (0.12) and 0.00 (0.10) for the three senders, on the guest's channels together. With the sender on another gateway process, as with a dedicated one, nothing was decoded on any channel.

At a fixed place, the paced sender moved the median release by 26 microseconds, and that was enough. (In that build every guest had the same fixed place, which the small requests may have profited from. The paced sender releases next to nothing.)
The draw does not remove the shift: small requests still moved the median by 90 microseconds. It buries it. By a rough calculation from the draw's Fisher information, a shift of 50 microseconds in 200 releases a second could carry about
0.9 bit/s, so a better decoder on a quieter machine may well find more than this one did.

A first version also kept the loop idle for 40 microseconds before each release, and spun until it was due. We took that out unmeasured: it would make a busy loop more punctual than a sleeping one, which is a signal too.

## Pipelining is not solved

`tercet leak` does not try to exploit the merging, so we wrote two attacks by hand. In both, a 1 is two small requests to the neighbour, after which the loop dozes for up to 500 microseconds.

- **On the order.** The receiver sends on connection A, then on B, then on A again. If A's two are merged, B's comes first by time. At first we sorted batches by time, and 93% of 600 symbols were decoded, at 43 a second.
  Batches are now sorted by connection, and the order was the same in all 600.
- **On the tick.** The receiver sends one request 200 microseconds before a tick, and another on the same connection just after it. If they are merged, the guest gets both on one tick. With the second 0, 10 and 25 microseconds after the tick,
  95%, 96.5% and 83.5% of 200 symbols were decoded, at 33 a second. That is **25 bit/s**, and it is still there.

Not to doze would only make the sender use a large body instead. Every rule that we could think of, such as holding back a connection that sends near a tick, has an edge of its own at which a third request does the same. What may work is a thread that does
nothing but read, or to count each such pair as a slip, for guests that promise not to pipeline. We have built neither.

Sorting by time had a second fault, which we found by reading. A request that had waited for room counted as arriving later than one behind it that had waited in the kernel, so a connection's requests could change places. A connection's times now never decrease.

## What is answered at once

A 404's time carried 9.6 bit/s at 1633007, and a health check's 8.2. In the two runs above the most was 4.3 (5.9) and 0.54 (1.08) for 404s, and 2.2 and 0.61 for health checks. The two builds answer these alike, so the
difference is probably the machine's noise: believe the larger. No handshake was decoded, but there were only 75 to 273 in a trial. We publish these as outside the bound. A tenant who minds needs a dedicated gateway that others cannot reach.

## The cost

Ten guests at 10,000 requests/s on one gateway, not pipelined, in pairs side by side. These are replies per CPU-second.

| change | without | with |
| --- | --- | --- |
| receive times, the allowance and slices | 11,949; 12,016; 11,834 | 11,782; 11,632; 11,444 |
| a drawn place instead of one fixed place | 12,091; 11,720; 13,121 | 12,016; 11,824; 13,398 |
| sorting by connection instead of by time | 11,234; 10,634; 10,569 | 11,170; 10,721; 10,584 |

So the first costs 1 to 3%, and the others nothing that shows.

## A dedicated gateway

A listener and a thread for one tenant, inside a shared process, would still share its links to hosts, its allocator and its failures. A process of its own shares none of them, and took only a label on the gateway's record. When it is down, its
tenant's guests go to a shared gateway and do not wait, since a pause of at most 2 s is promised too. The status and an alert say so.
