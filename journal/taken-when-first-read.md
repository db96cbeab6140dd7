# Taken when first read

**The problem.** A crash is undone only if the guest has told the world nothing since it took its last request. A server with `--listen` took a request when the replica put it on a socket.
But a concurrent server sees to its timers between that moment and its first read. If it answered another request there, the bad one could no longer be undone, and the guest was held for good.

## How often

Each run is `tercet run` with four clients whose requests sleep for up to 10 ms, and one that sends up to 200 requests that crash the server. The machine had a load of 30 to 45.

| server | runs held, of 12: before | after |
| --- | --- | --- |
| C, with `poll`: timers first, then reads, then `accept` | 12 | 0 |
| Go's `net/http`, behind a listener that sleeps 200 µs for each connection | 12, and 14 innocent requests got 500 | 0, and none did |
| Go's `net/http` alone | 0 | 1 |
| the same, where the bad request collects garbage before it exits | 12 | 12 |

On a cluster, with 12 such clients and `--restart-on-crash`, 63 of 1,000 crashes of the C server could not be undone before, and none after.

We expected plain `net/http` to fail most, and could not make it fail in this way at all: of 4,000 connections, none had another's reply between its `accept` and its first read.
Go 1.23 on WebAssembly runs goroutines strictly in turn, so a new connection's goroutine is always ahead of any that a timer wakes.
What holds a Go server is a yield after the read, as in the last row. The one run in the third row was not examined, and we take it for a garbage collection. Some 4,900 further crashes on each build had no such case.

## The options

| option | |
| --- | --- |
| Keep the request in the inbox until the read, and only promise it to the socket | It would replace the giving again of overtaken requests. But the input may turn out to be a repeat, which leaves a promise with nothing behind it. Not built. |
| Blame the later of the last handing over and the last first read | Nothing would need to be given again. But a server that reads B and accepts C would still have C blamed for B's crash. Not built. |
| Always go back to the first read | Every crash would end in a read that finds the end of the stream, which simple servers had never had to handle, and every large request would be copied into a savepoint. Not built. |
| **Go back to the handing over if nothing has come between, and else to the first read** | Chosen. Requests that came later and are unread are given again, as overtaken ones already were. |
| Hold replies back until the guest next waits, so that they too can be undone | It would mend the last row, at the cost of delaying every reply of a busy server. [A narrower form](bugs/a-bad-request-held-a-go-server.md) was built later. |

Going back revives what the guest had read since, while the later requests stay. So a hostile guest could gain 4 MiB with each crash. One that would pass the sockets' limit is held instead.

## Held guests in the simulator

The simulator's checks rest on its guest's own history, which `--force` throws away. Rather than forgive that, the guest writes its state to `/data` before each reply and call, as a tenant's must.
Whatever it has told the world then has to survive, and nearly all the checks stay. The stories `held` and `forced` found two ways to stop a guest for good in their first 24,000 seeds. Neither needs `--force`.

- **An old disk after an upgrade.** etcd lets go of a module when every seat has a later snapshot. One seat's disk then came back old, with a log that reached the gateway's, so it was not rebuilt and waited for that module for ever.
  With a spare host it is replaced. With three hosts, no input was delivered again. Now a seat that has done nothing for 3 s is given a later snapshot, if both of the others have one and hold all of its log.
  The host cannot decide this alone: a module that its settings do not name may be one that it has yet to hear of. The story `upgrade-old-disk` aims at this case.
- **A backlog that never ended.** A guest that hung was revived, and a seat was replaced before the next sample of the backlog. Samples are not in snapshots, so the new replica knew of no backlog, called itself idle and took no further sample.
  The gateway listened to that one, never heard that the backlog was over, and refused every request. Now a restored replica asks for time until it has taken a sample of its own.

Two failures were the new stories' own. A guest that hangs answers no repeat, so its lost reply cannot be waited for. And a request that got 202 and then 503 is rightly in no snapshot.

## Details

The manual had these until release 0.2.0, and now gives only what a user needs.

### When a server is handed a request

A request has the client's method, the target below the guest's URL, and the client's headers without those that are about a connection. It has a `Host`, which is the guest's name if the client gave none.
Its body is whole, and has a `Content-Length`. A connection has one request at a time, and no address.

A request is handed over only when the guest waits for one:

| the guest waits | the request comes |
| --- | --- |
| to read from a connection whose last request it has answered | on that connection. So a server that keeps connections alive usually needs only one |
| otherwise, to accept | on a new connection |
| for neither | later. It waits with the other inputs, and a backlog makes new ones get 503 |

A call that does not wait, such as a non-blocking `accept` or a poll with no timeout, also gets a request that is due, but only while none is unanswered and the same poll found nothing else to read.
The first non-blocking read after a reply always gives `EAGAIN`. A guest that has asked 64 times in a row with nothing to do counts as waiting, unless it checks for input. That ends no step of an upgrade.
These rules keep a crash from being blamed on a request that the guest's runtime fetched in passing.

If a server closes a connection that it has used before, and has read no more than the first byte of the request that has just come on it, it gets that request again on another.
A handler that works on after its reply should send `Connection: close`, or the next request may wait for it.

### Which request a crash is blamed on

A server has *taken* a request when it first reads or peeks at it. It may accept the connection earlier, and answer other requests in between.
If it crashes, and has emitted no reply or call since it last took a request, that request is undone and gets 500.

When a concurrent server crashes:

| the server | then |
| --- | --- |
| accepts B, reads B, crashes | It goes back to before B came, and never sees that connection. |
| accepts B, answers A, reads B, crashes | It goes back to just before the read, which now gives the end of the stream, as if the client had gone. A's reply stands. |
| reads B, accepts C, crashes | B is undone, and C comes again. |
| reads B, answers an earlier A, crashes | A's reply has been withheld, so it goes back as in the second row, and answers A again. |
| reads B, answers A, waits, crashes | It is held, or starts again with `--restart-on-crash`. To undo B would take back A's reply. |

Replies to earlier requests are *withheld* from the first read of B until the server waits, reads another request, answers B or calls: for 100 ms and 2 MiB at most.
So a handler may yield before it crashes, as any in Go may for a garbage collection. One that sleeps or waits first can still hold a concurrent server. To withhold for longer would make all clients wait for one slow request.
A server that crashes with a request handed over and not yet read, and with no other to blame, also goes back to before that request. In the rare case that
going back would leave it with over 6 MiB of unread requests, it too is held or starts again.

### The limits and costs of sockets

| | limit | beyond it |
| --- | --- | --- |
| open connections | 8 for each MiB of `--memory-mib`, so 1,024 by default. At least 512, and at most 16,384. | Requests wait for an old one. A server that never closes or reads its connections again stops here. |
| idle connections | 64 | The guest reads the end of the stream after its reply. |
| requests that are not yet read to their end | 4 MiB | Requests wait. |
| replies that are not yet complete | 4 MiB | The one that is being written gets 502. |
| events that `wait` has not been asked for | 8 for each connection that it may have, or 32 MiB | The oldest is dropped. So beyond 2 MiB or at 256, a call that does not wait is given no input, until the guest has asked 4,096 times in a row. A poll that says that the guest will take its events does not count. |

| | instructions, beside those of any call |
| --- | --- |
| a call on a socket, or a poll | 156. A call that blocks is charged again when it wakes, and so is the first read of each request. |
| each descriptor in a poll | 20 |
| handing over a request or an event | 150, and 1 for each 4 bytes |
| writing a reply | 1 for each 2 bytes, and 60 for each line feed |

What the sockets hold is part of each savepoint, and the guest pays for copying it.

When a concurrent server crashes:

| the server | then |
| --- | --- |
| reads request B, and crashes | B is undone. |
| reads B, answers an earlier request A, and crashes | B is undone, and the server answers A again. |
| reads B, answers A, waits, and crashes | A's reply has left, so nothing is undone. The guest halts, or restarts if it has `--restart-on-crash`. |
