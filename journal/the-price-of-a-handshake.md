# The price of a handshake

## The problem

After [the last changes](a-jam-at-the-listening-socket.md), a stall of 0.6 s still left three half-busy gateways in a storm of retries, and patient clients of an overloaded gateway still waited 10 s for a handshake.

All figures here are from four cores of a shared machine, whose load was 40 to 140. Three gateways had one core, nine hosts two, and the clients one. The gateways' capacity drifted between 29,000 and 53,000 requests a second, so we held the load fixed. Only large differences mean anything.

## Where the core went in a storm

The gateways served 11,000 requests a second, a quarter of their capacity. `perf` gave:

| | share of the core | |
| --- | --- | --- |
| Client threads | 51% | About a quarter of this was abandoned connections, at 45 µs each: `close` 15, `recvmsg` 8, `epoll_ctl` 7, OpenSSL's session 7 and `accept4` 5. |
| Core threads | 30% | They need 20% for 30,000 direct requests. The rest was 3,000 hops a second, in batches of a few. |
| Handshakes | 19% | They made 300 connections a second. There were 1,500 already, and 700 carry the whole load. |

A storm ends when requests are answered faster than they come. Beyond the connections that fill the core, a handshake answers nothing.

## What each change gains

The load was 40,000 a second throughout, so that no storm ends. All clients had one address, as behind a load balancer, and a timeout of 0.5 s. A patient neighbour at that address opened 20 connections a second. Each cell has two runs.

| | thousand replies a second | the neighbour's median wait, s |
| --- | --- | --- |
| 0.4.0's rules | 13.3, 13.0 | 4.0, 2.2 |
| Late hops go once a tick, alone | 11.8, 11.4 | 3.4, 4.8 |
| Quitters' handshakes wait for a turn, alone | 14.7, 17.6 | 1.4, 2.1 |
| **Both** | 19.2, 19.6 | 1.8, 1.5 |
| Both, and a turn lets in 4 connections, not 16 | 25.4, 19.0 | 3.2, 3.0, and half never got in |
| Both, at three times the price | 25.5, 21.4 | 1.0, 2.2, and in one run half never got in |
| Both, and the core thread dozes while it passes requests on | 17.4, 20.5 | 1.5, 1.5 |

We kept the row that serves the neighbour. An earlier study had it wait 1.3 to 2.6 s on 0.3.0, which we did not run again. The last row gained nothing, and would have made timely hops late.

- **Turns, not niceness.** Handshakes at niceness 19 also ended storms. But niceness limits nothing under a quota of CPU, and so nice a thread can hold a lock for a long time. The loop's fair queue already gives spare time away, and shares out the rest.
- **The oldest goes next, every other turn.** A patient client outlives the storm's connections, so it soon is the oldest. We did not measure this apart from the turns.
- **Late hops** showed nothing alone in the storm. With 1,500 patient clients whose every request was a hop, three pairs of runs went from 20.8 to 26.9, 29.0 to 26.4 and 24.9 to 29.7 thousand a second. Corrected by a probe of the core's speed, the gains were 20, 7 and 15%.
- **OpenSSL's session** is now made only for a handshake that is computed, and freed once the records are ours. We hoped that warm memory would make handshakes cheaper, and saw no change. It saves an abandoned connection the 7 µs above.

## Forgiveness came too soon

With those changes half of the stalls still did not end, and handshakes still had a fifth of the core. A count showed that four in five of them took no turn. Shutting quitters out restored the credit, and a full credit cleared them. Finding 32 addresses out again took another timeout.
They are now cleared only after 256 handshakes with no overdraft. That is a count and not a time, so it is short when CPU is spare.

The table has the seconds from a stall until 95% of requests stay within one try. The load was 20,000 a second, or 16,000 over HTTP/2. "No" is not within 11 s.

| clients | 0.4.0 | turns and late hops | and the longer memory |
| --- | --- | --- | --- |
| 0.5 s, 32 addresses | no | no | 9, 3 |
| 0.5 s, one address | 10 | 6 | 7, 3 |
| 0.5 s, one address, HTTP/2 | no | 3 | 4, 2 |
| 2 s, one address, after a stall of 2.4 s | no | no | 4, 4 |

`short-stall-jams-every-gateway`, with its clients on one core and not three, then passed four runs of four, and its control. On six cores of the same machine at a load of 400, one run failed, and so did the control, which has no stall.

## Patient clients still wait

At twice the capacity, 6,000 clients that wait 30 s dial at once. A handshake costs 0.33 to 0.39 ms, of which the curves need about 0.08. The profile of the rest is flat, and lies in OpenSSL 3.0's fetching, copying and allocating.

A crowd that does not grow is a fixed amount of work, so it now gets up to half of the client threads' time. If that makes requests fall behind, more clients dial, the crowd grows, and the share falls back. With four steps under way the share reached only 30% of the core, since the workers ran dry during the loop's slice. With 32 it is 38%.

| three alternate runs | the first crowd is gone after, s | thousand replies a second, over 18 s |
| --- | --- | --- |
| 0.4.0 | 9, 7, 14 | 29.8, 33.0, 23.4 |
| Now | 5, 6, 7 | 27.7, 29.8, 18.4 |

So the longest wait is shorter, at the price of 7 to 21% of the replies meanwhile. A few later dials still waited up to 8 s.

**That does not meet the aim**, which is that replies and refusals take at most 20 times the usual p99 from 6 s on. `overload-waits-for-handshakes` passed once in four runs. Two things stand in the way:

- **The crowd is larger than it looks.** The clients keep a pool for each guest, and their open requests gather at the slowest one. They made 11,000 connections, not 6,000, which is 4 s of the whole core.
- **That guest's refusals are late.** It cannot earn so many, so they rest for the full 0.8 s.

| also tried | result |
| --- | --- |
| [A refusal that has rested 200 ms costs one request, not three](patches/cheaper-late-refusals.patch) | The median refusal took 340 to 570 ms, against 340 to 900. But the clients opened more connections, and one run served only 38% of the capacity. Not kept. |
| No new handshakes while a queue stands | Reasoned only. It would pass the check, since those who wait would be under 1% of the replies. It helps none of them. |
| Closing connections that have waited long | Reasoned only. These clients dial again within 160 ms, which is 37,000 times a second. |
| A handshake of our own for TLS 1.3 with X25519 | Not built. It might be three times as cheap, and is the only way that we see to the aim. It would be security code that a library should provide. |

A storm can still last on gateways that are over about two thirds busy. In the first table they carry half of their capacity amid one.

## The gateway's CPU for a reply

0.3.0 and this code ran side by side on the same four cores, with three archivers each, twice. `benchmarks/cluster/run` had `--scale 0.075`, or 0.15 for `everyday`.

| | replies per CPU-second: 0.3.0 | now | the gateway's µs: 0.3.0 | now |
| --- | --- | --- | --- | --- |
| `busy` | 13,678; 13,598 | 13,453; 13,470 | 32.5; 32.6 | 32.6; 32.5 |
| `everyday` | 2,655; 2,446 | 2,717; 2,839 | 122; 130 | 117; 109 |
| `uneven` | 7,128; 6,954 | 8,681; 6,735 | 49; 54 | 43; 55 |

The last two draw their loads afresh, and their rates differed by up to a fifth, so they show no difference. `busy` is still 1 to 2% short, and all of that is outside hosts and gateways: 8.7 to 9.0 µs against 7.6 to 7.8.
In `busy` the kernel has 58% of a gateway, and `send` to clients alone 32%. The largest function of our own is `text_code::shorten`, at 2.4%. So nothing was near enough to take.
