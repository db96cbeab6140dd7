# What kept an overload going

Three resources collapsed where they should have degraded: the archivers' disk, a gateway that stalls, and full hosts. Each had its own cause.

## Slow archivers

`dense --scale 0.5` [failed in six runs of six](what-a-dense-reply-costs-a-host.md#the-result), and we had suspected the new admission. One run that read every gateway's metrics each 3 s showed otherwise.

| second | replies, thousands a second | refused | passed on | archive's lag, s | written, MB/s | gateways' cores |
| --- | --- | --- | --- | --- | --- | --- |
| 15 | 101 | 0 | 0 | 0.0 | 866 | 3.2 |
| 24 | 101 | 0 | 0 | 5.3 | 877 | 3.4 |
| 34 | 108 | 3 | 3 | 10.9 | 610 | 4.2 |
| 46 | 51 | 96 | 75 | 21.9 | 593 | 9.6 |
| 79 | 19 | 19 | 3 | 54.8 | 482 | 2.1 |

No guest was cut. In memory, the same load had a p99 of 25.8 ms and no slip.

The archive had no back-pressure until it was 10 s behind. At 5,000 requests a second that is also the 48 MiB of log that a gateway kept. So just as the refusals began, the archivers fell off the log, and needed snapshots from a disk that the other guests kept full. Half the guests refused everything until the others' load ended.
The generator then took four 503s for a lost gateway, and sent those guests' requests by a hop, which tripled the gateways' CPU.

| option | outcome |
| --- | --- |
| Keep more log, and nothing else | Dropped on paper. The lag is the age of the oldest entry, so a guest would refuse everything until 10 s of backlog had gone, and then take everything again. |
| Refuse a share that grows with the lag | Dropped on paper. The lag answers 7 s late, and the loop is unstable once 1.12 times the capacity is offered. |
| Close the window to whatever waits at each slow confirmation | Built. Confirmations come in clumps, so it ratcheted down: shares of 16% and 100% took turns. |
| **Close it once, and then by an eighth of what is confirmed** | Chosen. With disks at half the load, every 2 s served 35 to 65%, the lag settled under 2 s, and all was served 1 s after the disks recovered. A silence of 8 s refused nothing. |

## A gateway that stalls

On machines that lost 1.5 cores to their hypervisor, guests were refused for 10 s at half their load, with no cut. Reading found two rules that took stalls for an overload. We have not shown that they were the only cause there.

| rule | in exact time, before | after |
| --- | --- | --- |
| `Intake` shrank whenever the core was 32 ms behind twice in 250 ms. Now the work must have built up over several periods. | A core that was 40% busy, and stalled for 40 ms in 120, refused 58% | None |
| `LoadShedder` kept a queue standing for 2 s after any refusal. Now 128 ms of calm end that. | After an overload, a stall of 200 ms each second refused 7% for ever | None |

## Full hosts

We had guessed that repeated cuts starved the acquirer. Traces of nine runs, with each cut and each charge, showed that most cuts were near the seats' real pace. **The harm was the leak meter's.**

1. A load that rises over seconds meets rungs 1 to 6 in turn, at about 8 bits each. The guest owed 26 to 77 bits before its first cut.
2. Each cut cost about 10 more. A second later the limit began to grow, overshot several times over, and brought the next.
3. In seven runs the meter was spent, most often within 25 s. Each call then waits 2 s, payments get 504, and for seconds on end nothing is admitted.
4. Clients with few connections all waited for late replies. Nothing was refused for 3 s, so the cut was lifted amid the overload.

A model of three seats whose speeds wander by a quarter gave the same traces, and `OverloadedPayments` is a part of it. These are of 40 seeds, after 40 s of overload. Each row but the last is one change by itself, or added to the row that it names.

| change | seeds that spent the meter: a slow rise | the same with calls | a sudden rise with calls |
| --- | --- | --- | --- |
| None | 30 | 18 to 20 | 27 |
| A steady queue brings a cut after 0.77 s, and not 2 | 10 | 13 | 27 |
| The limit grows later and more gently | 19 | 19 | 27 |
| A: both, cuts to 90%, and a growing guest skips to the allowance | 0 | 2 | 23 |
| A, and results count as work | | 0 | 1 |
| A, and a cut waits for the results to come | | 0 | 17 |
| **All, as built** | **0** | **0** | **0** |

A sudden rise with calls now owes 48 bits in place of 89, and is served 80% of the capacity. Without calls it owes 37 in place of 39. The price is that a guest with calls waits on a higher rung while its cut drains.

Only a guest that uses an eighth of its clock skips rungs. Ordinary ledgers have bursts too, and a p99 of 25 ms to keep.

| not kept | why |
| --- | --- |
| Measuring a seat in instructions | Built, and no better on real processes. |
| Cutting to 85% of the measure, in place of 94 | It served 77% in place of 83, and saved 4 bits. |
| Refusing while a cut guest's step is late | Nothing, once results were counted. |
| Measuring seats while a cut drains | More cuts, and up to 10 bits more. |
| Slowing the guest's clock in place of a limit | Only reasoned. Hosts could then never fall behind, and every refusal would be by the guest's own public queue. But that queue adds 100 ms to the allowance, and knowing when to speed up needs the same probes. It is the likeliest way to one rule. |
| Hosts that report their busy time | Only reasoned. It would show room without a probe, but up to twice too much of it on a shared core. |

## What stands in the way

- **Refusals cost too much for the aim of 80% at five times the capacity.** Four prompt refusals for each unit of capacity must fit into a fifth of the core, so one may cost a twentieth of a reply. Over HTTP/1.1 it costs half of one, nearly all in the kernel.
- **Patient clients wait for handshakes.** In `overload-waits-for-handshakes`, 5,400 dial at once. A handshake takes 0.6 ms, nearly all in OpenSSL 3.0, and they get a fifth of the core, so the last waits over 10 s. A larger share [makes storms worse](a-jam-at-the-listening-socket.md).
- **A neighbour at a storm's address cannot be told from the storm** before its connection has been accepted, which is the cost that the filter saves.
- The rules of admission were not merged into one.
