# Superinstructions: 58% fewer jumps bought 9% on payments

## The problem

A payment of about 500 bytes was 6,900 instructions of virtual time, 2,627 steps and 3.0 µs in the replica,
without an idempotency key. That is about three cycles a step, which is what an indirect jump is said to cost. So we
guessed that the jumps were the bottleneck, and that removing half of them would save a third.

## What we tried

A scratch build counted how often each step ran, in the payments guest, the benchmark's kernels and a C++ program of
maps and strings. The lists in `src/wasm/idioms.cpp` were written from those counts. A Rust program (`BTreeMap`,
`HashMap`, formatting, parsing) was kept out of the counts. We did see its hottest loop, a `memcmp`, and two
of the longer idioms fit it, so only the row of pairs is a fair test on unseen code.

Steps are templates, so a fused handler is just `handler<A, B, C>`. Only the first cell's handler is replaced, so
fusion cannot change a count or a saved state.

CPU time, the best of 14 runs, on a shared machine. Payments are in ns each, and the rest in M instructions/s.

| | payments | ledger | hash | sort | C library | C++ | Rust |
| --- | --- | --- | --- | --- | --- | --- | --- |
| at first | 2,960 | 2,248 | 2,731 | 2,161 | 2,414 | 2,556 | 1,184 |
| 64-bit constants in the step | 2,725 | 2,550 | 2,625 | 2,145 | 2,383 | 2,478 | 1,173 |
| and all pairs of common steps | 2,523 | 2,889 | 3,299 | 2,310 | 2,682 | 3,063 | 2,116 |
| or longer idioms alone | 2,483 | 2,903 | 3,457 | 2,222 | 2,543 | 2,925 | 1,587 |
| **both, as kept** | 2,481 | 3,066 | 3,645 | 2,303 | 2,734 | 3,034 | 2,288 |

## The guess was wrong

Fusion took a payment from 2,257 jumps to 952, and made it only 9% faster. The parser is one long chain of dependent steps, and
each time that its cursor goes through a slot, it waits for the store to reach the load. A microbenchmark put that at 2.4 ns,
seven cycles. The jumps had been running in that shadow. (The machine has no performance counters, so we could not
count mispredicted branches, which must be much of the rest.)

So we tried keeping `last` alive across a label when all ways into it agree. Payments went from 2,436 to 2,380 ns, and
nothing else moved beyond the noise. It needed one more fact at each safe point, so we left it out.

## The choice

Both lists stay: about 1,100 handlers, 140 KiB of code and 11 s of compiling. The pairs are what helps
programs that we have not seen: alone, they made the Rust one 1.8 times as fast. Going further means keeping locals in
machine registers, and that is a compiler's job.

`interpreter_benchmark` afterwards, with the machine heavily loaded by other work, which slowed both sides:

| kernel | ours, M instructions/s | wabt | ratio (range) |
| --- | --- | --- | --- |
| ledger with JSON | 2,697 | 74 | 36.5 (29.8 to 43.7) |
| hash | 3,020 | 80 | 37.0 (33.6 to 40.4) |
| sort | 1,945 | 75 | 26.6 (21.0 to 29.9) |
| C library | 2,233 | 72 | 30.4 (21.4 to 34.3) |
