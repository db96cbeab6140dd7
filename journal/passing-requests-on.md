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
