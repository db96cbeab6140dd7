# Passing requests on

## The problem

A gateway answered 307 for a guest that it did not own. curl and fetch drop `Authorization` when a redirect changes the origin, so they got 401, and behind a round-robin proxy half the requests failed.
Requests that waited for a planned move got 503, which the long promise check reported as `spares-the-quiet`.

## The options

None but the last was built. The first three were set aside on paper.

| option | why not |
| --- | --- |
| HTTP/1.1 to the owner's client port, one connection for each request under way | The owner's certificate is for a public name, and its URL may be a load balancer's. New connections wait for a handshake, which shows both gateways' load. The order in a batch follows connections, so it would show the state of the pool. |
| HTTP/2 to that port | The same certificates. All guests on one connection would be one party in the owner's fair queue, and a connection for each guest, thread and gateway is thousands. |
| Either, holding each message for a fixed time after the kernel received it | It needs no clocks, but hides nothing of the network. And the kernel gives merged packets the newest time, which is the leak of a client that pipelines. |
| **Links between core threads, with times in the messages** | Chosen. It has the cluster's own TLS and fault injection, it runs on the simulated network, and the requests that wait for a move are on the core thread already. |

The price is that a passed-on request crosses two core threads, and that neither dozes while it is passing requests.

`tercet bench --guests 1 --rate 1000 --duration 8s`, with and without `--passed-on`, ran side by side twice, on a machine of 32 cores with a load average near 50. So the tails are noisy.

| way | p50, ms | p99, ms |
| --- | --- | --- |
| direct | 15.7, 15.6 | 20.8, 19.9 |
| passed on | 19.5, 19.5 | 30.6, 23.9 |

Of 20,478 answers that came by a hop, 182 missed their allowance.

## Decisions

**No request is sent again, not even after an explicit "not mine".** That answer would be safe to retry on. But an old owner that passes the request on by itself needs no second mechanism, and "never" is easier to check from outside than "only when".
Loops are ruled out by epochs, not by a count of hops: a count would refuse requests in a quick run of moves, and still allow a few useless turns.

**The clock goes by the fastest frame.** A host follows its gateway's clock with echoes, which never moves for a slow network. A relay cannot do that, because it wants the network's delay *in* its estimate: otherwise the allowance would have to be set for each pair of machines.
The estimate stands still within 100 us, so that the luck of the fastest frame does not show in every reply.

**One link, with slices.** Two links, one for large messages, would have been less code. But a small request could then overtake a large one of the same connection.

**A dedicated gateway refuses strangers with 421.** Passing their requests on would let anybody who has a guest put any load on it.

**A tenant takes host names only under its own.** The first plan was that any free name would do, except a gateway's. But the controller cannot know the load balancer's name, and a guest that had it would be sent every other guest's tokens.

## Details

The manual had these until release 0.2.0, and now gives only what a user needs.

### Failures and moves

| what happens | the request |
| --- | --- |
| The owner cannot be reached, has been silent for 0.75 s, or is stopping. Or the guest has no owner. | It waits for an owner that can be reached. After 2 s it gets 503, and is not saved. |
| The link breaks, or is silent for 2 s, after the request was passed on. Once the guest has a new gateway, 0.75 s are enough. | It gets 504. It is not sent again, even if it has a key: that is for its client to do. |
| The guest moves before its owner has sealed the request. | The old owner passes it on to the new one. |
| etcd is slow to commit a move. | After 1.5 s the old owner serves on. When the move does come, it first finishes what it has sealed, and the new owner waits up to 0.8 s for that. |
| Its client gives up. | It is withdrawn, here or at the owner, unless it has been sealed. |
| The gateways disagree about the owner. | It waits until they agree, as above. |
| The first gateway accepts the caller's token, but the owner has heard that it was replaced. | It gets 503, and is not saved. |

A request cannot go round in a loop. It carries the epoch in which its sender knew the receiver to be the owner, and the receiver passes it on again only to the owner in a later epoch.

A gateway holds at most 16 MiB of one guest's requests, and 128 MiB in all. On a link it has at most 16,384 of one guest's unanswered, and 64 MiB unsent. Beyond any of these a request gets 503, and a reply becomes 504.
Large messages that fill a link keep out other large ones, but no small message of a guest that has no large one waiting.

Each gateway gives a guest its fair share of the time in which it reads clients. What is passed on has no share of its own at the owner, which refuses only what is over the guest's rate limit.
That limit is applied by the owner alone. The guest's allowance of bytes is applied by each gateway that reads a large request, and again by the owner, which answers 429 when several together pass on too much.
Requests that were held up for over 50 ms on their way, as by a move, come in a heap. They have a second allowance there, with room for four seconds' worth.

### The allowance

If a request counted from when its owner happened to get it, the guest's clock would show the load of the first gateway and of the network. So a hop takes a fixed time, its *allowance*:

- A request counts as having arrived 2 ms after the first gateway's kernel received it.
- A reply leaves the first gateway 2 ms after the instant at which its owner would have released it.

Each also takes the network's least delay. That is because a gateway converts the other's times by the fastest frame of the last 5 to 10 seconds, which needs no agreement between their clocks.
A reply through a hop therefore takes a little over 4 ms longer, on average. `tercet gateway --hop-allowance` changes the 2 ms for what that gateway sends. Raise it where the network's delay varies by more than a millisecond.

A message of over 4 KiB is allowed 30 ms more for each megabyte, or less in proportion if its guest has more than the usual `--bandwidth-mib`. One of over 8 KiB travels in slices, guest by guest in turn, so that no neighbour's small message waits behind it. Its own guest's messages do.
So a hop carries twice the guest's allowance of bytes, each way, and a reply crosses once for all the retries that have joined its request. Should a guest's messages still be allowed for a second ahead, a further large one is refused as above.
