# A socket with no connection

**The problem.** Every server that accepts from a socket died at start, and a Go handler needed a hand-written bridge under which its timers never fired.

## Where the HTTP client lives

| option | |
| --- | --- |
| Pass the client's bytes through the log | Keys and the vote need whole requests and replies, and a connection would tie a guest to one gateway. Not tried. |
| A library in each SDK, over `tercet.wait` | It is the bridge again: `wait` blocks the whole program, and a stock server would still not run. |
| In the replica, beside the guest | It would need savepoints of its own. |
| **In the process's state** | Chosen. Crashes, upgrades, snapshots and backups already save and replay a process, so they needed almost nothing. |

A server blocks in `accept`, `read` or `poll`. Rather than finish each of those from outside, whatever wakes the process changes its sockets, and the same call is made again.
The reply parser is ours and not llhttp, because half a reply is replicated state: it has to be saved, and to mean the same to the next build.

## When a request is handed over

A crash is blamed on the request that was taken last. Go's accept loop accepts again before the first connection's goroutine has run, and its runtime polls after each garbage collection.
Handing over whatever is due would blame an innocent request, and the second crash would then hold the guest. So a second request comes only when the guest really waits.

The simulator found three faults in the first version, once its guest could be a server.

| found | cause | mended by |
| --- | --- | --- |
| 4 seeds in 200 of `upgrades`: a wrong 500, or a held guest | A poll that had a call's result to report was given a request as well. | Such a poll gets none, and any waking ends the guest's idleness. |
| 2 in 400: a held guest | The server closed an idle connection under a new request. That moved to the listener at once, a result came in between, and the crash had no suspect. | The request is given anew, as an event with a savepoint of its own. |
| 9 in 1,000 of `noisy-neighbour`: a slow host changed the guest's clock | A savepoint is charged for what the sockets hold. Each checkpoint repeats the clock setting, which forced a savepoint, and the hosts decide when checkpoints are. | A setting that changes nothing does nothing. |

## What Go costs

Counted instructions for one transfer in the Go ledger, cache misses included, before the interpreter learnt Go's idioms:

| | 500-byte body | 60-byte body |
| --- | --- | --- |
| `net/http`'s server | 787,000 | 591,000 |
| `tercet.Serve` | 442,000 | 249,000 |
| `tercet.Serve`, after `wasm-opt -O2` | 430,000 | 239,000 |

`net/http` parses what the gateway has already checked, starts a goroutine to watch each connection while its handler runs, and sets deadlines. In WebAssembly each switch of goroutines unwinds and rebuilds a stack.
So the SDK has a small server of its own for the same `http.Handler`. `wasm-opt` took 28 s for 3%, and was dropped.

What is left is mostly `encoding/json`: `Unmarshal` alone takes 271,000 for 500 bytes, since it calls a function for each byte, twice. The interpreter runs such code at 1 to 2 ns for a counted instruction,
and 5,000 requests a second leave 200 µs for each. A higher `--mips` does not help, because the host is then slower than the clock, and the guest slips. [languages.md](../docs/languages.md#what-each-costs) has the rates that it does reach.

Whole clusters at 5,000 requests a second collapsed with each `--mips` that was tried, from 1,660 to 5,000, and with either size of body. `GOGC=800` saved 3% of the instructions, and the guest was still slowed down.

## SQLite's journal

One transfer in a replica alone, on a busy machine, with three runs of each:

| `journal_mode` | counted instructions | µs |
| --- | --- | --- |
| `WAL` | 66,300 | 52 to 58 |
| **`PERSIST`**, with `pread` and `pwrite` | 57,600 | 48 to 50 |
| `OFF`, likewise | 43,900 | 37 to 42 |

`OFF` is tempting, since a crash takes the files back anyway. But `upgrade --force` may stop a program in mid-commit, and the next would find half a transfer.
