# JavaScript

The tuning and the engine of this page [have since been replaced](bugs/javascript-wrong-answers.md).

Hono on QuickJS took 720,000 instructions for a request, through a bridge that was written by hand, and served 274 requests a second. The target was 1,000.

## What was tried

The figures are from `tercet run --profile`, for a transfer with a body of 508 bytes through `guests/languages/ledger-hono`. They include the clock's charges for cache misses.

| step | instructions |
| --- | --- |
| Headers kept as Tercet's own lines and searched in C, `Headers` and streams made only on demand, an allocator with lists by size, and bytecode made at build time | 580,000 |
| A table of the steps between shapes, a collection of young cycles after each event, a JSON parser, and the allocator inlined | 454,000 |
| ASCII checked by words, `i++` without a call, no polling for interrupts, and a larger table of shapes | 398,000 |
| Short cuts in making functions and promises and in reading properties, `JSON.stringify` from shapes, and headers made of an object in C | 338,000 |

The last three rows replace functions inside QuickJS. None of its code may be in the project, so the build renames a function in a copy of its source, and appends ours. That ties us to one release of it, which the build checks.

Compiler options gained nothing: `-O3`, `-Os` and less inlining were all within 2%, and more inlining cost 5%. `wasm-opt -O3` gained 4%, which was not worth another tool.
At the third row, an empty handler took 43,000, the same work with no framework 152,000, and with Hono and no ledger 366,000. So over half is Hono's, which makes a dozen closures for each request.

## Whether it serves 1,000 a second

Not reliably. These are all the runs of `benchmarks/cluster/run ledger-hono --mips N` at commit a8a960a, on 32 virtual cores that other work kept at a load of 25 to 65. They took 15 s, and those of the last row 30 s.

| `--mips` | runs that kept up | their p99, in ms | replies a second in the others |
| --- | --- | --- | --- |
| 550 | 2 of 3 | 40, 47 | 519 |
| 600 | 3 of 6 | 56, 57, 164 | 276, 872, 887 |
| 650 | 1 of 3 | 37 | 950, 970 |
| 832, the default | 2 of 3 | 54, 98 | 279 |
| 1,200 | 0 of 5 | | Some requests were not answered within 30 s. |

Those that kept up gave 475 to 570 replies for a CPU-second. No reply was wrong in any run of the first four rows. At 500 a second and 500 mips it kept up for 150 s, in 8 MiB of memory, with a p99 of 55 ms.

A counted instruction takes about 1.6 ns here, where the clock allows 1.2. `perf` finds the time spread evenly over the interpreter's handlers. A guest that is slower than its clock has overruns, and at half of any of these speeds
1,000 requests need 90% of its clock or more. It would take a request of about 250,000 instructions, or a clock that counts such code higher, to leave room for one halving.

## What real packages needed

We bundled Stripe's SDK, Zod and thirteen of Hono's helpers. Without `crypto.subtle`, Hono's `bearerAuth` refused the right token and said nothing, so digests and HMAC were added. Its streaming helpers need `TransformStream`, and do not work.

## What was wrong in the engine

The only QuickJS whose source is in a package registry that we use is from 2021. Running the same cases in Node and in the guest found the third of these.

- A class with a field named `get` or `set` does not parse, and Hono has both. The build mends that.
- `toFixed` breaks ties by changing the processor's rounding, which WebAssembly cannot do. `(2.5).toFixed(0)` would have been 2, in software that formats money. `native/port.c` rounds the exact digits instead.
- `JSON.parse` took escapes that are not JSON, such as `"\]"`. Our parser now checks each string and number.
