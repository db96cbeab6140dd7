# A leaner SDK for JavaScript

Counted instructions for a request of `tercet bench`'s mix, on one replica at 400 a second. The Hono ledger went from 881,000 to 441,000, and the one with no framework from 599,000 to 261,000.

| with all changes but this | Hono | |
| --- | --- | --- |
| Shapes that recur are kept | +76,000 | |
| [`JSON.parse` by the host](json-by-the-host.md) | +71,000 | |
| esbuild's `keepNames` calls a function in C | +57,000 | Keeping no names at all gains no more, so every name stays right. |
| A transaction's methods in C, and `keys()` reading ahead | +54,000 | `GET /total` fell from 36 million to 11, and the p99 of its clock from 30 ms to 3.5. |
| Lists of freed blocks | +50,000 | |
| Young cycles are collected apart | +22,000 | The longest pause fell from 7.5 million to 1.8. |
| A short way to define a new property | +21,000 | |
| Latin-1 is converted by runs | +18,000 | |
| `JSON.stringify` from shapes | +17,000 | |
| A normal target is told in C | +5,000 | |

The acquirer went from 3.66 million to 2.35. A list of timers for each delay, and no event for a signal that nobody hears, gave 240,000 of that.
A program that we never profiled, `benchmarks/crypto/acquirer.mjs`, went from 1,536,000 to 1,079,000, and from 3.3, 3.6 and 4.2 ms to 2.5, 2.4 and 2.2. With bodies of up to 48 KiB, Hono went from 934,000 to 437,000.

## Why tuning inside the engine is back

[The last tuning](bugs/javascript-wrong-answers.md) went because it could not be shown right. Now test262's 42,933 tests and 19,921 Web Platform Tests fail only where they are listed to.
A build with QuickJS's assertions, poisoned free blocks, a table of 64 shapes and a collection after every event gave what Node gives for 1,500 generated programs and all of `standard.js`.
Young cycles are collected only between events. In the middle of one, a closure can be older than its generator, and the edge of `open_variables.h` would be missed.

## What gained too little

| | instructions |
| --- | --- |
| Without `-fwrapv`; without unrolling; `-Os` | -1%; +2%; +6% |
| `wasm-opt -O3` | -3%, for another tool and 10 s at each build |
| clang 19, which `CLANG=clang-19` picks | -5% |
| esbuild's `minifySyntax`; short ways for arrays' methods and iterators | none |

Side by side on one core, `wasm-opt` and those flags changed the real time by 3% at most.

## The targets were missed

Both ledgers use about 42% of their clocks at their targets. But on an idle machine a host takes 2.2 ns for each instruction, where the clock allows 1.2, so their steps are late. Four fifths of a host's time is in the interpreter's handlers, and none has over 4%.
A request runs about 2,000 of QuickJS's operations, most of them Hono's or the ledger's own. The interpreter's fused handlers were chosen for the older QuickJS, and we did not choose them again.

**Under overload, a client that repeats after 2 s left requests unanswered for 30 s**, in 14 of 18 runs of the six ledgers, as far as we can tell: those runs did not say in which phase they failed, and two later ones failed in the overload.
Hosts that are slower than the clock answer after more than 2 s, and the repeats then crowd the rate that the guest is cut to. We first blamed the client's few connections, wrongly. The benchmark now offers each request once.
That build also had a bug by which a server accepted only 1,024 connections in its life, which may explain the failures in Go.
