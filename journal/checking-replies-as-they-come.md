# The bench checks replies in `seq` order, as they come

## The problem

A throughput figure means nothing unless every reply was right. At 200,000 requests/s, with retries and duplicates,
replies come out of order, and a run may last for hours.

## Options

Weighed on paper:

1. **Check only that the money adds up at the end.** A doubled transfer conserves money.
2. **Keep the history and search for a valid order**, as linearizability checkers do. It needs the whole run in
   memory, and the search can be exponential.
3. **Let the guest name the order.** Every reply has `seq`. Replay them against a model in that order, keep only those
   that wait for an earlier one, and compare the bytes.

We chose 3. It costs one hash-table entry for each reply that is early.

## What the replay cannot see

Working out what each defect would look like showed three holes, each now closed:

- **An acknowledged input that is lost.** The client collects it by sending it again. The guest takes the repeat as new,
  the `seq`s have no gap, and the ledger is right. Only the missing `Idempotent-Replayed` header shows it.
- **An input taken after the last reply.** A gap needs a later `seq`, so the bench ends with one more request.
- **An order that contradicts real time.** The guest could name any order. So a request must get a higher `seq`
  than any reply seen before it was sent.

## A wrong guess about connections

The first version allowed each guest 256 connections, opened when needed. With 200 guests that ran the generator out of
file descriptors. A guest now has enough for 25 ms of its own traffic, opened before the run, and pipelines beyond that.

The same limit then crippled the etcd yardstick: at 5,000 writes/s its median latency was 1.5 s, since etcd serves a
connection's requests one at a time. It gets 1,024 connections for each member and no pipelining.

The generator costs about 28 us a request, on a shared machine. 43% of that is system calls, and no other part stands out.
Pipelining would cut it, but would flatter the gateway by as much.
