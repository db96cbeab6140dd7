# Charging for locality, against the ladder alone

## The problem

Every instruction counted as one. A chain of loads that miss the cache took 200 ns for each, and was charged 5. Such a guest could put its own replicas
as far behind their clocks as it liked, and at that edge it sees real time. Meanwhile ordinary code ran at over 3,000 million instructions a second and was given 200.
We wanted to give it 800, which makes the first problem four times worse.

## The two sides

**The ladder alone.** Weigh instructions at translation, which costs nothing at run time, and leave the rest to the ladder: a guest that falls behind slips, and its clock is slowed.
This is the commit "Count slow instructions by their cycles, and measure the slowest guests".

**Charging for locality.** Run a model of the caches beside the guest as well. This is the commit after it, which also adjusted some weights.

`clock_benchmark` has 48 programs that try to be slow. These are CPU seconds for each virtual second at 800 mips, the best of three rounds, on an AMD EPYC (Zen 5) that had
a load of over 50 on its 32 cores. Figures for main memory moved by a third from run to run. An empty cell is a program that was written or changed later.

| program | all count as one | weights alone | with the model |
| --- | --- | --- | --- |
| chase 128 MiB | 159 | 79 | 0.92 |
| chase 8 MiB | 50 | 48 | 0.61 |
| chase 256 KiB | 3.0 | 1.32 | 0.49 |
| chase 16 KiB | 1.06 | 0.47 | 0.39 |
| chase 512 pages | 2.4 | 1.07 | 0.79 |
| chase 4096 pages | 7.5 | 3.8 | 0.17 |
| chase runs of 2 lines | 90 | 38 | 0.94 |
| chase runs of 4 lines | 51 | 22 | 0.78 |
| chase runs of 16 lines | 33 | 14 | 0.66 |
| chase runs of 64 lines |  | 5.7 | 0.68 |
| random stores | 0.89 | 0.92 | 0.20 |
| read every line | 0.23 | 0.27 | 0.37 |
| write fresh pages | 0.77 | 0.91 | 0.24 |
| fill 128 MiB | 0.49 | 0.55 | 0.32 |
| copy 64 MiB | 0.35 | 0.28 | 0.23 |
| small random copies | 3.7 | 3.6 | 0.41 |
| add | 0.17 | 0.20 | 0.17 |
| i64.div | 1.5 | 0.81 | 0.74 |
| f64.add | 1.40 | 0.86 | 0.93 |
| f64.div | 2.4 | 0.73 | 0.80 |
| f64.sqrt | 5.8 | 0.97 | 0.99 |
| f64.nearest | 2.7 | 0.88 | 0.79 |
| denormals | 2.1 | 1.32 | 0.09 |
| conversions | 2.4 | 0.83 | 0.84 |
| random br_if | 0.87 | 0.90 | 1.17 |
| random br_table | 0.47 | 0.50 | 0.50 |
| random call_indirect | 0.47 | 0.51 | 0.51 |
| empty calls | 1.6 | 0.95 | 0.70 |
| deep calls | 0.45 | 0.48 | 0.47 |
| many locals | 0.40 | 0.46 | 0.43 |
| many results | 0.35 | 0.36 | 0.35 |
| table.init | 2.0 | 0.89 | 0.85 |
| table.grow | 2.4 | 1.17 | 0.92 |
| memory.grow | 2.5 | 0.95 | 1.01 |
| 20000 shuffled unary |  | 3.8 | 1.9 |
| 20000 shuffled binary | 2.5 | 2.6 | 2.6 |
| 1000000 shuffled unary |  | 3.9 | 1.9 |
| 1000000 shuffled binary | 2.6 | 2.9 | 2.7 |
| 65536 scattered functions | 2.5 | 2.8 | 0.74 |
| chains of scattered calls |  | 25 | 0.80 |
| br_table of a million | 9.1 | 0.66 | 0.62 |
| now | 0.57 | 0.40 | 0.37 |
| wait | 0.77 | 0.80 | 0.49 |
| scattered clock_time_get | 1.32 | 1.33 | 0.44 |
| random_get of 1 | 0.53 | 0.56 | 0.58 |
| random_get of 1 MiB | 1.42 | 0.96 | 0.98 |
| poll_oneoff | 0.46 | 0.45 | 0.62 |
| scattered fd_write | 11 | 10 | 0.31 |

What ordinary programs pay: CPU time, the best of 45 runs (15 with weights alone), and their count against the old one.

| kernel | before, ms | weights alone | with the model | count, weights alone | count, with the model |
| --- | --- | --- | --- | --- | --- |
| ledger with JSON | 63.0 | 63.1 | 70.9 | +0.3% | +2.4% |
| hash | 54.3 | 52.9 | 57.5 | 0 | +0.1% |
| sort | 84.9 | 82.9 | 91.3 | 0 | +1.3% |
| C library | 43.9 | 46.9 | 49.0 | +0.8% | +3.0% |

A payment with a key took 2.3 to 2.5 µs of CPU both before and after, so the difference is below the noise. With the first version of the model its virtual time rose by 0.8%.
An idle replica takes 167 KiB instead of 149, and a checkpoint is up to about 10 KiB longer.

## The choice

We kept the model. It costs the interpreter 6 to 13%, and brings the worst case from 79 to 2.7. With the ladder alone, a guest with a large hash table would need
six halvings of its clock, each of them a slip, and would then run all its code at 12 mips. With the model it pays for the misses and for nothing else.
The ladder is still needed, for what remains and for neighbours.

## How the parts came about

**Weights.** Adding a weight to each load and branch would overcharge all ordinary code, though more than half of its instructions only name an operand and cost nothing.
So a stretch of code counts as the greater of its instructions and its cycles. We expected that to cost ordinary code 10%, and it was under 1%, so we raised loads and branches from 8 cycles to 12.

**The first level's index.** It began as the low bits of the line. The hash kernel then took 37% longer, and its count rose by 9%: its constants and its stack lie a power of two apart,
and evicted each other 4 million times. We first blamed the cost of a miss, and inlining the second level gained little. A multiplicative hash of the line brought that to 6% and 0.1%.

**The address of a miss.** Passing it to the slow path made every load save a register. Now the slow path works it out again.

**Scans.** A processor fetches ahead of a scan, so a scan must be cheap, and a guest will try to look like one. But a run of 16 lines at a random place really took 41 ns a line. So the
model takes 16 lines to believe in a scan, and follows only eight at once.

**Code.** Translated code is data to the processor: chains of calls through 45 MiB of it took 25. A check on every taken branch would slow all guests, so only code beyond the first 512 KiB has checks, at
entries and far jumps. We have not measured what those cost a large honest program.

**Dirty pages.** A page's first touch is charged. Hashing and copying it for a checkpoint is not: that is at most once for each checkpoint, 92 ms for all of 128 MiB, and a charge would tell the guest when checkpoints happen.

**Subnormal floats** cost this processor little. They are charged by what we know of others, which we did not measure.

## What remains

Long code in a random order defeats the prediction of the interpreter's own jumps, at about 6 ns a step. 20,000 steps are enough, and honest programs are as large. A model fine enough to
see it would need a check every few steps, and we did not build one. Branches on random bits reach 1.2.

The model knows nothing of neighbours. A replica whose lines were evicted between its slices pays for them in real time only.

## Slices

A slice used to be 500,000 instructions, for each step of a plan, plus any snapshot and any rereading of memory: 100 ms for the first program above, and as much for a snapshot of 128 MiB. Now all three are done in pieces,
until half a millisecond of real time has passed. Over 700 ms of virtual time with one snapshot, the longest slice took 1.05 ms of CPU for the chase of 128 MiB, 1.20 ms for filling 128 MiB,
0.70 ms for shuffled code and 1.18 ms for `random_get` of 1 MiB. Saving a replica's core and queuing a plan's batches are still done in one piece.

The stopwatch comes from the runtime. The simulator's advances by a fixed step at each reading, so its runs stay reproducible.

The kernels' 0.1 to 3% left ordinary code at 776 to 799 million instructions a virtual second, just under the 800 that was wanted. So the default became 832. The figures above were taken at 800.

## What counts as an access

A bulk operation or a call to the host accesses both ends of each range, and one line of each page between them.

Code beyond the first 512 KiB of a translated module, which is some tens of thousands of instructions, can miss the cache too. There, an access is counted for entering a function, a long forward jump, a `br_table`, and the jumps that Go's compiler emits for a goto.
