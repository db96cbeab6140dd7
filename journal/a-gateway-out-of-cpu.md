# A gateway that is out of CPU

## The problem

At the fleet, two gateways stalled and never came back ([across-machines.md](across-machines.md)). We guessed at a storm of TLS handshakes. And a
gateway that was merely overloaded refused nothing, so its quiet guests waited as long as its loud ones.

All runs here have one gateway confined to one core, 16 loud guests, and a quiet one at 200 requests/s. They last 4 to 9 s. The machine was often shared, and
one build carried 146,000/s in one run and 199,000/s in the next, so only large differences mean anything.

## The storm

It took only 30,000 requests/s over HTTPS, a quarter of what that core can serve, from clients that all connect at once and wait 2 s for a reply.
In 20 s the two handshake threads took 17.7 s of the core, and the loop 2.6 s. There were three causes.

- A handshake costs about 1.2 ms, as much as over a hundred requests, and its threads ranked with the loop.
- They were served in order. So each was served about when its client gave up.
- A socket was not read while it waited, so we did not see that its client had gone.

Now clients' handshakes have two threads of their own at niceness 10, which get a sixth of a core that the loop wants, and all of one that it does not.
Those begun are finished first, then the newest is begun, and one whose client has gone is dropped (`net/handshake_queue.h`).

| offered, all connecting at once | replies/s before | after | the quiet guest, before | after |
| --- | --- | --- | --- | --- |
| 30,000 | 6,833 | 33,526 | p99 153 ms | p99 43 ms |
| 50,000 | 0 | 54,386 | nothing answered | p99 92 ms |

The rates after include the backlog of the first seconds. At 50,000, 1,789 requests still outlasted the 6 s that these clients were given, against 401,370.

## Seeing the queue

Requests that wait to be read are in the kernel. But epoll reports sockets in the order in which they became ready. So when there is a crowd we ring an
eventfd, and time it through the queue. No host has a part in that signal.

Once the queue has stood over 80 ms for half a second, the connections of the busiest guests move to a second epoll set, which has one place in the first. That
refuses nothing, and did more for the quiet guest than refusing did. At 160,000 offered in plain HTTP, its median was 486 ms at first, 228 ms with
refusals alone, and 22 ms with the second set.

## When to refuse

We expected that a short queue would be best. **It is the reverse.** The longer the queue, the more requests share each read, write and frame. Hold it short, and the
time that refusals free goes into smaller turns.

Plain HTTP, 4,096 connections. None of these scales was committed.

| refuse | offered | replies/s |
| --- | --- | --- |
| never | 140,000 | 124,973, with a median of 919 ms |
| more and more from 80 ms to 800 ms | 160,000 | 81,625 |
| from 150 ms to 500 ms | 140,000 | 71,900 |
| from 300 ms to 1 s | 160,000 | 98,375 |

A fixed scale has a second fault. A client has only so many requests under way, so the queue that we see stops growing, and the rest wait at the client until they
time out. So the part refused now grows for as long as the queue is over a target. With a target of 80 ms for few connections (`d608d15`), 120,000 offered over HTTPS gave 82,020 replies/s,
where the build that never refused gave 119,287. The target is now 300 ms, and up to 600 ms for many connections.

Refusals are taken off the top: the busiest guests are cut to one level, and those below it lose nothing. Large bodies count for more. At most three
quarters of the load is refused. Refusals come in runs of 32, so that what was read together is answered together. Two runs did not settle whether that helps.

## The result

`benchmarks/cluster/run gateway-overload --seconds 8` at `cb5b28c`, on a quiet machine. It uses HTTPS and 512 connections. No reply was wrong or lost.

| offered | replies/s | refused | p99, ms | the quiet guest: refused | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 80,000 | 79,994 | 0 | 64 | 0 | 79 |
| 120,000 | 116,555 | 29,806 | 383 | 0 | 99 |
| 160,000 | 97,140 | 548,339 | 669 | 0 | 201 |
| 240,000 | 97,912 | 112,100 | 18,744 | 0 | 247 |

**It keeps 84% of its best, and the target was 90%.** A refusal must be read, decrypted, parsed and answered. In one trace, 36,000 refusals a second took the place of 16,000 replies. To keep
90% at twice the load, a refusal could cost only a tenth of a reply.

## Not solved

- At 240,000 these clients have 270 ms of requests under way, which is under the target. So few are refused, the rest queue at the client, and it times out and connects again. The gateway
  goes on serving, but late. It cannot tell such clients from a fixed number that would gladly wait.
- For the same reason, clients that do not pipeline are seldom refused. They are only made to queue apart. We did not measure them.
- Handshakes are not shared out by guest, which is not known until they end, nor by address. In a flood of them, a quiet guest's new connection takes its chance with the rest.
- None of this has been run at the fleet.

## A quiet guest was refused after all

The independent check flooded a gateway that had 5% of a core, beside a guest of 30 requests/s. That guest got 38 refusals. Loads were those of what had been *read*, and while
the flood sat in its own queue, or just after it, a quiet guest's clients and their repeats could be the busiest.

Every guest now has an allowance of 200 requests/s that is never refused. With 500 at once it still was, since repeats that have queued are read together, so it is 2,000. Eight floods then refused it nothing.

It is still not *served* well there: about five of six of its tries timed out, and its replies took 2 to 4 s. We tried reading fewer of the flood's connections in a turn. The quiet guest got more answers in some runs,
but the flood lasted two or three times as long, and once the gateway lost its guests. Not kept.

The next run of the check failed in another way: the controller took the starved gateway's guests, since it "did not follow etcd". Its connections to etcd had queued among its clients'. They now go first, like the links.

The marker, the second set and the levels have since given way to [fair shares](fair-shares-of-a-gateway.md).

## Details

[The manual](../docs/network.md#when-a-gateway-is-out-of-cpu) says what clients see. Requests wait in two places, and in both each guest has a queue of its own: in the clients' sockets until a client thread reads them, and then for the core thread. Requests that other gateways pass on join the second queue. One rule refuses what has waited too long in either.

- The core thread gives at most half of its time to new requests, and takes them from each guest in turn. While it has had no break for 32 ms, it takes only 250 a second from each guest. If that happens twice in 250 ms, it gives new requests less time.
- Further requests get 503 while 64 MiB wait for the core thread to see them, or while 64 MiB of one guest wait in its queue.
- If a batch leaves more than a third of the deadline late, its step is judged later by the excess.
- A copy that has reached the gateway's machine is in time, however late it is read. A gateway that has stalled for 32 ms first sends the hosts what it owes them, and gives them their deadline again.

In a storm of connections, throttling begins once 256 more connections have come than four for each completed handshake. It applies to each address that has since abandoned four handshakes. Such addresses are let in at four connections for each handshake, while other addresses get in at once and go first.
Once a connection has waited in the kernel's accept queue for 250 ms, that queue is cut to what the gateway accepts in 100 ms.
