# A leaner SDK for Go

Counted instructions for a request of `tercet bench`'s mix, on one replica at 1,000 a second. Each row adds one change. Real times on that machine varied by half, so they are left out.

| | ledger | gain | p99 of its own clock, ms |
| --- | --- | --- | --- |
| As it was | 418,000 | | 18.1 |
| [JSON by the host](json-by-the-host.md), and encoding by plans | 209,000 | 50% | 15.3 |
| No background sweeper | 207,000 | 1% | 15.3 |
| `Keys` reads ahead | 194,000 | 7% | 2.5 |
| Fewer allocations in `Serve`, and headers searched by words | 172,000 | 11% | 2.8 |
| A short way for small objects | 163,000 | 5% | 2.8 |

With RS256 it counts 303,000. Turning the key into bytes by words gained 3% of that. The acquirer went from 1,485,000 to 1,182,000, and the short way alone gave it 8%.
A program that we never profiled, `benchmarks/crypto/go`, went from 473,000 to 288,000, and from 831, 685 and 754 µs to 477, 531 and 594. With bodies of up to 48 KiB the ledger went from 518,000 to 172,000.

## The pauses

**We had blamed the collector for the p99, and it was mostly `GET /total`.** One request in a thousand sums 1,000 accounts. That took 17 million instructions, 10 of them in 2,000 calls of the store. With `store_scan` it takes under 5.

A collection held requests up for 6.9 million, and marking is only 3 of those. The background sweeper is always ready to run, and Go on WASI polls only when nothing is. Without it the longest gap is 2.2 million.

## What failed

- `GOWASM=signext,satconv` gained nothing. A base64 decoder without checks of bounds, and never shrinking small stacks, gained 1% each. None was kept.
- Go 1.26 sets the bits of single pointers beforehand, and 1.23 does not. The short way nearly relied on that, which would have freed live objects.
- **One change made the acquirer run out of memory.** With a concrete type in place of an `io.Reader`, a buffer of 16 KiB stopped escaping, and so lay on the stack of each connection. The ledger has one connection, and showed nothing.

## The target was missed

3,000 a second fit the clock, at 58% of it. But on an idle machine a host takes 290 µs for those 161,000 instructions, or 1.8 ns each, where the clock allows 1.2. The profile of what is left is flat.
We guessed that replicas shared a core's two threads. With 16 cores for each cluster in place of 5, a host took 287 to 299 µs against 316. [languages.md](../docs/languages.md#what-each-costs) has the runs.

## Details

With the overlay, a `json.Decoder` asks its reader for 256 KiB at first. `GOEXPERIMENT=jsonv2` turns the overlay's changes to JSON off.
