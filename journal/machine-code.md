# Machine code

Interpreted, Hono needs over 600 µs for a payment, and the brief's 5,000 a second leave 200. A prototype had shown that fixed templates are as quick as an optimising compiler here.
It had hand-written encodings, one writable and executable region, and its own copy of the rules for stopping.

## Choices

| question | options | chosen |
| --- | --- | --- |
| Who stops a guest? | The prototype had a stub for each edge, and got the profile's last step wrong. | Code checks its fuel *before* each branch, and hands the step to the interpreter if none is left. So do traps and calls to the host. A branch is then one jump, and no rule is written twice. |
| Who confines the compiler? | A broker that is forked before the host confines itself would leave the host's filter as it is. But a host restarts by executing itself, under that filter. | The host starts the child itself. Its filter is wider only with the option. |
| When is a module compiled? | Before its replica starts, which would add a second to a replacement that has two. | Afterwards. The engines agree, so the replica changes over at any safe point. |
| How is an index masked? | A conditional move on the mark would put that load before every access. Reserving 4 GiB for each guest would change hosts that have the option off. | By a power of two, which the memory now reserves. |
| How much faster is the clock? | Three times would suit Go and JavaScript, but misses and division would have to be charged in time. | Twice by default, which is also a tenant's usual quota. |

## What each check costs

All variants ran at once on one core of a crowded machine, so that they shared its noise. Three runs each.

| left out | Go | Hono |
| --- | --- | --- |
| The mask | 0 to 2% | 4 to 6% |
| The marks of loads | 10 to 14% | 9 to 20% |
| The fuel's check on forward branches | 0 to 4% | 1 to 2% |
| The marks of code | 12 to 16% | 5 to 15% |
| All four | 22 to 31% | 13 to 37% |

So no scheme that keeps the counts can gain more than half again, and we dropped a plan to check fuel less often. The fourth row led to [another first level](a-wider-cache.md).

## What it gains

One warm replica on an idle machine, in µs for a payment. Most of Rust's remainder is the host's store.

| | Rust | SQLite | Go | JavaScript | Hono |
| --- | --- | --- | --- | --- | --- |
| interpreted | 72 | 70 | 181 | 363 | 619 |
| machine code | 29 | 18 | 61 | 96 | 145 |

## A slow exit that was also a hole

Each call to the host took 70 ns more than in the interpreter. Compiled code left by resetting its stack pointer, so the processor's predicted returns no longer matched the stack.
That also meant that the host's returns ran ahead into the guest's code, on the host's registers, where no mask helps. The exit now uses those predictions up, with its registers cleared.
In three pairs of runs, the clock's program `now` went from 2.1, 2.2 and 2.9 s for a virtual second to 1.1, 1.2 and 1.8.

A bulk instruction takes twice as long as in the interpreter. We blamed the helper's reading of data from among the code. Passing that in the context gained too little to tell from the noise, and was dropped.

## Agreement

Beside the suites, the engines agreed on 4,000 of binaryen's programs, 1,000 shaped like Go's, and 47,360 mutated modules. No difference was ever found.

## In a cluster

[The table](speeds-before-the-release.md#machine-code) misses every target. We had chosen the clock from a warm replica, but a host takes about twice as long: 132 µs for Go, 182 for JavaScript and 254 for Hono.
We blamed replicas that shared cores. Ten cores for each cluster did not close the gap, and the cause is open. The cluster's load has other requests than transfers, and its hosts take checkpoints and sleep between ticks.

| p99 in 10 s, ms | 1,664 mips | 2,100 | 2,600 |
| --- | --- | --- | --- |
| Go at 5,000 | 30 | 29 | 29 |
| Go with RS256 at 5,000 | 9,000 | 5,600 | behind |
| JavaScript at 5,000 | 100 | 107 | 3,600 |
| Hono at 3,000 | 107 | behind | 62 |

Over two minutes the last three served only 600 to 1,100 a second, with no divergence, and with their full speed at the end. The client then repeated each request that had waited 2 s, and that build had a bug that kept a server from accepting more than 1,024 connections. Both may have had a part.
Offered 37,000 and 55,000 a second, Rust and SQLite served 17,500 and 16,600. The other four did not finish that run.

Interpreted, for two minutes: Rust and SQLite served 5,000 at a p99 of 29.7 and 29.4 ms, JavaScript 1,400 at 94, and Hono 800 at 77, on 680 mips. Both ledgers in Go fell behind.

## How it works

`src/guest/compiler` uses Xbyak to emit a fixed template for each instruction of the translated module. The code shares the interpreter's frames, globals and tables.

A template covers only the case that has no extra charge. It hands a trap, a call to the host, a subnormal float, a NaN or a stop to the interpreter.
A memory access needs only one comparison, because one byte for each line says whether the line is in bounds, in [the modelled cache](../docs/instruction-clock.md#cache-misses) and writable.

The tests `spec.machine-code`, `differential`, `unit.compiler`, `machine-code.replica` and `cluster.machine_code` compare the two engines, down to their snapshots.
