# Five million keys in ten bytes each

## The problem

At 5,000 requests/s [the key table](key-table.md) turns over once a minute. A client that repeated a payment with an ordinary key after 70 s was charged again, and clients retry for longer than that after an outage.
So a key must outlive its reply: 5,000,000 of them, at no cost to a quiet guest and at most 3% of a busy one's CPU. A fresh key may be taken for an old one less than once in 10^15.

That takes 73 bits a key in a list. We keep 80, which gives 4 in 10^18, and 4 in 10^17 at the highest limit.

## Options

| option | why not |
| --- | --- |
| A Bloom or cuckoo filter in the replicated state | On paper only. The 10,000 keys between two checkpoints would dirty over half of its 12,000 pages, to be hashed and written each time. A Bloom filter also needs 72 bits a key and 50 probes. |
| Sorted runs, with no index | On paper only. A fresh key would be looked for in each run. |
| A queue, under the index that the replies have | On paper only. That index would take 128 MiB, and a second miss to erase each key. |
| **A queue, under an index that never erases** | Chosen: 48 MiB of state, and 38 MiB of index that a replica rebuilds. A slot is free once its key's number has left the queue. |

A key enters only when its reply is pushed out before its time, so a quiet guest has no page of either. A UUIDv7 enters too, although its stamp alone would refuse a repeat. Otherwise one that was made two minutes ago, and never
delivered because of an outage, would get 410. A fresh one is newer than the whole history, and so costs no search.

The number is a setting of its own, `--key-history`. Deriving it from `--key-limit` would have made a guest with few replies forget its keys early too, which is the very fault.

## What it costs

`replica_benchmark history` has two guests take 301 turns of 10,000 payments, one with a full history and one with none, and gives the median difference. A payment took 3.0 to 4.3 µs of the replica's CPU.
**The machine was loaded throughout (26 to 83 on 32 cores), and single turns differ by over 1,000 ns**, so these are rough.

| version | more for an ordinary key | for a UUIDv7 | longest batch while it fills |
| --- | --- | --- | --- |
| Huge pages from the start, one bucket fetched ahead | 165 ns | 86 ns | 3 and 88 ms |
| Two buckets fetched ahead | 113 ns | 31 ns | 8 and 99 ms |
| Small pages. From here on, scrubbing counts too | 324 ns | 236 ns | 4 ms |
| Huge pages once there are 100,000 keys | 192 ns | 84 ns | 3 ms |
| **All lines asked for in one place**, two runs | -4 and 104 ns | -82 and 30 ns | 3 to 4 ms |

We took the long batches for the clearing of huge pages, and they have not come back. But a guest with no history once had one of 72 ms, so that is not proven.

In a real cluster, with ordinary keys at 2,000 to 6,000 requests/s, `perf` gave the history's own functions 0.9% of the hosts' CPU. `KeyTable::prefetch` took 6.1%, against 4.0% with `--key-history 1`.
That makes about 3% of the hosts' CPU, and 1.5% of the guest's whole CPU with its gateway. It is one run of 10 s each.

We had overlooked scrubbing at first. Rereading 48 MiB every 4 s would cost more than all the rest, so the history is reread every 64 s. A flipped bit there can make one replica miss one repeat, and the other two outvote it.

A guest of 64 MiB with full tables has 156 MiB of state, which a replica restored in 162 to 244 ms. In that cluster, after 5,000,000 keys, a killed host's replacement was voting after 1.0 and 1.1 s.
