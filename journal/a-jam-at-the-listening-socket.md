# A jam at the listening socket

## The problem

Three gateways share a core and serve 45% of their capacity, over TLS. Clients give a try 0.5 s, and then dial the next gateway. A request that finds no idle connection dials too.
One gateway stalls for 0.6 s. On 0.3.0 the jam that follows lasts for as long as clients retry. An earlier study saw 15,000 dials a second end in no handshake.

We saw it again on a shared machine, 10 to 16 s after the stall: 70% of requests were answered within a try, and 6,762 dials a second ended in 74 handshakes. The core went to:

| thread | share | |
| --- | --- | --- |
| Client threads | 67% | `close` alone took 10%, which is 15 µs a dial. `accept4` took 3%, and `epoll_ctl` 3.5%. |
| Core threads | 27% | |
| Handshakes | 5% | 0.68 ms each. They have the lowest priority, so they get what the others leave. |

There are two causes, and either is enough.

1. **Abandoned connections take the CPU that handshakes need.** Fewer handshakes mean more abandoned connections.
2. **The kernel's queue of 4,096 is served in order.** If it stands, each client has gone before its turn. The newest-first `HandshakeQueue` is behind that queue, and sees only the dead.
   `set_crowded` shortened it, but only after a request on a new connection had been refused, and no such request got through.

## The options

| option | result |
| --- | --- |
| A backlog of 32; handshakes at niceness 0; retrying at the same gateway; a timeout of 2 s | Each failed alone in the earlier study, in one run. Resuming a session saved 7% of a handshake. |
| A jam mode: count clients that give up, and for a second after 32 of them keep only four handshakes waiting and a backlog of 16 | The study's prototype. It recovered in 2 to 3 s at a timeout of 0.5 s, but not in 13 s at a timeout of 2 s. Its signal comes one timeout late. With four waiting, there is also no fairness among addresses, even with cores to spare. |
| Accept everything into a room of bare descriptors, newest first | Reasoned only. `accept4` and `close` are still 20 µs a dial, or 30% of a core in this scene, with no bound. The room would also need its own limits, timeouts and sharing among threads. |
| **Accept in step with handshakes, and bound the kernel's queue in time** | Chosen. |

## The first two rules

Neither rule has a mode, or depends on how long clients wait.

- **Each handshake that is computed lets four more connections in**, after a first crowd of 4,096. So abandoned connections cost about a third of what handshakes get, whatever that is.
  With cores to spare, handshakes are fast enough that the queue still sees nearly every address. We reasoned our way to four, and did not try other numbers.
- **The kernel's queue is cut to what is accepted in 100 ms**, once a connection has waited 250 ms in it. Linux tells that wait in `tcpi_last_data_sent`, and the queue's length and limit on the listening socket.
  So the state is in the socket, and the threads that take turns to accept need not share any. This replaces `set_crowded` and `AdmissionControl::is_crowded`.

Two simpler forms of the second rule were dropped on paper:

- *Short until the queue has been emptied.* A queue of 16 is emptied often, even in a storm, and then fills to 4,096 again.
- *Short for as long as it is full.* A healthy gateway reads once in a tick. At 5,000 connections a second it would always find a short queue full, and never recover.

## What those gave

**The scene above is cured. Its harder relatives are not, and one is worse.**

On our busy development machine every case recovered within 1 to 5 s: stalls and a fivefold overload, at timeouts of 0.5 s and 2 s, and HTTP/2. That misled us. The load was 45% of a capacity that had been measured amid noise, and so was only 7,100 a second.

Then 0.3.0 and this code ran alternately on a machine of 32 cores with nothing else to do, five scenes side by side on six cores each. The stolen CPU was 0.3 to 0.9 s a run. The load was 45% of each run's measured capacity, which ranged from 17,000 to 26,000 a second. The figures are the percentage of requests that were answered within one try, in each of three runs.

| cause, timeout, protocol | when | 0.3.0 | this code |
| --- | --- | --- | --- |
| A stall of 0.6 s, 0.5 s, HTTP/1.1 | 10 to 16 s later | 36, 29, 37 | 100, 94, and one run that was discarded because the machine had become faster |
| A stall of 2.4 s, 2 s, HTTP/1.1 | The last second, about 9 s later | 100, 100, 93 | 100, 100, 99 |
| A stall of 0.6 s, 0.5 s, HTTP/2 | The last second, about 10 s later | 22, 32, 25 | 22, 19, 26 |
| A stall of 2.4 s, 2 s, HTTP/2 | The last second | 38, 40, 39 | 88, 68, 83 |
| Five times capacity for 5 s, 0.5 s, HTTP/1.1 | Seconds until 95% | 2, 3, 6 | 9, 9, 4 |

The HTTP/2 clients are the harshest kind: each has one request on a connection, and closes it at a timeout.

To take the measured capacity out of it, a second series held the load at 10,575 a second, and varied the rules. That machine had more stolen CPU, 1 to 24 s a run. These are the last seconds of three runs.

| variant | HTTP/2, after a stall | HTTP/1.1, after five times capacity |
| --- | --- | --- |
| Both rules off | 25, 17, 17 | 56, 59, 57 |
| As built | 22, 15, 21 | 27, 24, 25 |
| Handshakes at the client threads' priority | 7, 8, 9 | 10, 11, 16 |
| The same, with one connection for each handshake | 7, 17, 19 | 27, 18, 19 |
| The same, with no pacing | 9, 12, 10 | 8, 8, 13 |

So more handshakes make it worse, and at their higher priority most runs collapsed before any stall.

We guessed that connections must be limited by the requests that a gateway can answer. That was one cause of four.

## Four more causes

These runs had four cores of a machine with a load of 20 to 50: one for the three gateways, two for nine hosts, and one for the clients. Each is a single run. The clients now also counted their open connections, and where they lost them.

The HTTP/2 runs above had been at 45% of the capacity *for HTTP/1.1*, which is about 60% of their own. At 45% of their own they recovered in 2 s. So we went on at 65%, where they did not.

| cause | how it showed | change | answered within a try, 9 s after a stall |
| --- | --- | --- | --- |
| | | None | 23%, 42% |
| Refusals left after 0.8 s | 100 to 240 connections a second that had been in use timed out, as many as handshakes made. Their number stayed at about 800. | A refusal leaves at once if replies have earned it | **7%.** Connections grew to 1,900, but replies fell from 10,000 a second to 6,500. |
| The rule of four had a hole | 24 connections were accepted for each handshake. Dead ones emptied the queue of handshakes, an empty queue let anybody in, and that pace made the kernel's queue grow again. | A queue that has been cut stays at 16 while the acceptor holds back | 18% |
| Retries crowded out direct requests | Two thirds of the replies came by a hop, at about twice the cost. So the gateways could carry only 58% of their capacity, and each direct request that they put off became one more retry. | A hop is charged ten times as much in the fair queue | 75%, and rising |
| The first crowd | Each gateway accepted 4,096 connections that it would never serve, at 80 µs each. That took the whole core for a second, and spread one gateway's jam to all three. | A first crowd of 256 | **100% after 5 s** |

The changes are cumulative, and we did not take the earlier ones out again. The first alone made things worse: it kept exactly the connections that carried hops.

## Refusals must be earned

At twice its capacity, a gateway that refused all the rest at once would have an eighth of its time left for replies: a reply costs 38 µs, and a refusal about 18. So not every client can have a prompt answer.
`LoadShedder` prices a refusal in requests served, and keeps back those that are not earned. It replaces `AdmissionControl`, which had a fixed rest, refusals shared along a pipeline, and three conditions for turning a connection away.

These are in exact time, with 40 µs for a reply, 25 for a refusal, and clients that each send again at once (`EagerClients` in the unit tests):

| clients | goodput | p99 of replies, ms | median refusal, ms |
| --- | --- | --- | --- |
| 2,300 | 84% | 84 | 92 |
| 6,000 | 83% | 84 | 661 |

Resting refusals are also let go when the thread has time to spare. When that meant no wait of over 32 ms, it happened in every trough of the queue, and the second row had 74%. It is now 16 ms.

### Shutting the port failed

The only wait that is free is that for a connection. So we first gave a flooded guest no more connections, and shut the port after each one that was turned away, until 400 requests had been served. [The patch](patches/shut-the-port.patch) has that design.
In the model, an endless crowd then left 92% goodput, and refusals took 64 ms. It also ended storms a little more surely.

But nobody knows whose connection waits in the kernel. A model's outside check flooded one guest, and dialled it only 60 times a second. Its neighbour got 37 of 60 new connections within 5 s, against all 60 on 0.3.0. That broke a promise, so the rule went.

That check then still failed, at 34 and 38 of 60. A thread's niceness adds to its creator's, so handshakes ran at 15 and not at 10. They had 17% of the core, and 20% on 0.3.0, whose client threads sometimes rested. The scene needs 19%.
They now run at 12, for 29%, and the neighbour got all 60, in 133 ms at the median. On 0.3.0 that was 138.

### Shutting out only those who give up

The rule of four had the same flaw: it stopped accepting, so a neighbour's SYN was lost with the storm's. Now the acceptor never stops. A socket filter has the kernel ignore the addresses that keep abandoning handshakes, for as long as the rule of four is overdrawn. That also closed the hole above, with no special length for the queue.

| rule | a neighbour's new connection from another address, median ms | method |
| --- | --- | --- |
| 0.3.0 | 1,310 to 1,378 after a stall; 1,967 to 2,092 at five times capacity | Three runs on a quiet machine |
| The port is shut | 341 to never; 2,885 to never | The same |
| The filter, for an address that has given up once | 107 to 977; 212 to 2,892. A tenth or more never got in, in four runs of six. | The same |
| **The filter, after four times, and such addresses go last** | 149 and 198; 235 and 608. Nine in ten took under 2.5 s. | Two runs on a busy machine |

The filter names at most 400 addresses. At first it ignored everybody beyond that, and an outside check with 500 left an innocent address 13 of 60 connections. Now the rest are let in, and only go last.

From one of the storm's own addresses, a neighbour mostly fails, where on 0.3.0 it took 1.4 to 2.6 s. In those runs 0.3.0 completed almost none of the storm's handshakes, and never recovered.

### Where it ended

These are single runs of the final rules, on six cores of a machine with a load of 75 to 95. The load was 45% of each protocol's own capacity, which was 30,000 a second for HTTP/1.1 and 27,000 for HTTP/2.

| cause | timeout, s | seconds until 95% stay within a try: HTTP/1.1 | HTTP/2 |
| --- | --- | --- | --- |
| A stall of 1.2 timeouts | 0.5 | The script passes: 100% from 10 s on | 3 |
| | 2 | 1 | 5 |
| Five times capacity for 5 s | 0.5 | 1 | 5 |
| | 2 | 2 | 2 |

During those overloads the median second served 60 to 66% of the capacity over HTTP/1.1, and about 50% over HTTP/2. What was admitted had a p99 of 110 to 160 ms, and the median refusal took 100 to 130. The aims were 80%, 100 and 100.
Handshakes and abandoned connections take most of the rest. Only a shut port saved that time.

One earlier run of HTTP/2 after a stall, on four cores with a load of 100, had not recovered in 9 s. We did not find out why.

## One way in to the core

A flood by way of another gateway [got its neighbour refused](bugs/passed-on-flood-refuses-its-neighbour.md), because two controllers judged one shortage at different speeds. Now both kinds of request wait in one line for each guest at the core, `Intake`, and the same `LoadShedder` judges it.
Client threads no longer stop reading for the core's sake. That deleted `IntakeLimit`, `QuietParties`, `Leftovers`, `PassedShare` and the poller's resting mode. The rule that shrinks the core's intake is `IntakeLimit`'s, but counts time and not requests, so it needs no floor that suits one machine.

The neighbour had 392 and 384 refusals in two runs before, and 0, 5, 0 and 0 in four runs after, all on a busy machine.

`UploadPacer` and `UploadLines` stay. They hold a tenant to its own allowance of bytes, with waits of seconds and a 429, and judge no load. `Admission` and `Backpressure` stay too: they follow the hosts' pace, so the leak meter must hear them, and they must not mix with the gateway's own load.

## TLS groups

OpenSSL takes the order of groups from the system. One that we met put P-384 first, which costs a server 3.7 ms against X25519's 0.35, and was a fifth of the cost of a repair.
Tercet now sets X25519, P-256, P-384 and P-521. That leaves out the finite-field groups, with which a stranger could make a handshake far dearer still.
The test of that refusal passed without the change on our machine, whose settings already left them out.

## Not solved

- **Patient clients that have no connection are told nothing.** At twice the capacity, 6,000 of them took 8 s for their handshakes, as on 0.3.0, while the connected ones were answered within 120 ms at the full capacity. A refusal needs a handshake too. Fewer handshakes would push these clients beyond the 99th percentile, and help none of them.
- A storm can outlast a stall if the gateways are over about 55% busy, since retries at other gateways cost twice as much. At 60% of a noisy measure of the capacity, an earlier form of these rules ended it within 2 s in four of six quiet runs, and 0.3.0 in none. The final form failed two runs of two at 60%, on four busy cores. We did not tell the noise from the handshakes' higher priority.
