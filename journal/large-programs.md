# Interpreting large programs

## The problem

Our kernels ran at about 3,000 million instructions a second, and a ledger in Go or on QuickJS at under 1,000. A scratch build counted the steps that ran, the jumps between handlers, and the misses of the cache model.

Go's ledger, through net/http's own server, ran about 37,000 different steps for each request. So the processor can neither predict the jumps between them, nor keep their cells in its second cache.
The machine has no performance counters, so this is an inference from counts and profiles.

## What we did

| change | why |
| --- | --- |
| A saved machine lists only the passive segments that were dropped | Go has 100,000 active ones, and listing them at each savepoint took 13% of the time. |
| `i32.wrap_i64` is left to the step that uses it | Go wraps a pointer for nearly every access. With the sums of addresses narrowed too, a Go module's cells fell by a fifth. |
| A goto goes straight to its place, and not through the function's `br_table` | It counts the same instructions as before. |
| A far jump pays for cold code itself | A step at the label did that, and ran also when code merely fell into the label, which in Go is at nearly every block. |
| Go's checks of pointers and of the stack are fused with the code after them | They are branches that are nearly always taken. |
| About 2,500 more fused handlers, for Go's statements and for rarer pairs of C | They add about 45 s of processor time to the build, and minutes to one with sanitizers. |

For each request, with bodies of 500 bytes:

| | steps | jumps between handlers, before the new handlers | after |
| --- | --- | --- | --- |
| Go | 178,000 | 136,000 | 64,000 |
| Hono on QuickJS | 228,000 | 154,000 | 123,000 |
| SQLite | 23,000 | | 12,000 |

Processor time for each request, before and after, run side by side twice on a machine with a load of about 55 on its 32 processors:

| | before, us | after, us |
| --- | --- | --- |
| Go, through net/http's own server | 1,073 and 1,168 | 605 and 658 |
| Hono on QuickJS, with its first runtime | 858 and 901 | 757 and 825 |
| SQLite | 69 and 82 | 52 and 67 |
| The payments guest, cold, in batches of one (three runs) | 46 to 48 | 47 to 51 |
| The same in batches of 40 | 5.5 to 5.6 | 5.6 |

`program_benchmark` measures any ledger. Through `tercet.Serve`, Go's took 270 to 480 us on two machines. For 5,000 requests a second it would have to take under 200.

## What did not work

- **Halving Go's jumps gained little that we could measure.** With a load of 60 on 32 processors, the first four changes took it from 980 to 600 us, and the new handlers left it at 600. We had guessed that time would follow the jumps.
- **The new handlers slowed the payments guest** by 6% when its caches are cold, partly because `wrap` had vanished from two of its idioms. Those were mended, and a module with under 128 KiB of code uses only the old handlers.
- **Huge pages for the cells**, and **leaving the bounds check to the cache model**, each gained 0 to 5%, which was within the noise. The first can stall a host while the kernel compacts memory, and the second is a risk to safety. Neither was kept.

What remains is flat: no handler has 3% of the time. Going much further means keeping values in machine registers, which is a compiler's job.

## The clock does not overcharge them

A third of Go's count was for cache misses, and we suspected the model. Part of that was the steps at labels, and is gone: 780,000 counted instructions became 665,000. The rest is deserved. At the default speed, these programs take 0.6 to 0.9 s of
a loaded processor for each virtual second, where the kernels take 0.25. Charging them less would only let them overrun their clocks. So no cost was changed.

`clock_benchmark` has two more programs for the new paths. A chain of scattered gotos takes 0.8 s for each virtual second, and Go's idioms in a random order 1.2 s. The slowest of all is still shuffled arithmetic, at 2.4 to 3.

## Details

The manual had these until release 0.2.0, and now gives only what a user needs.

### What each language cost, before release 0.2.0

Each of these is [the payments ledger](../guests/payments/README.md), so `tercet bench` checks every reply. Those in Go, Rust and SQLite ignore `work`, `SCRATCH_MIB` and `MAY_CRASH`, and leave the finer points of malformed bodies to their JSON readers.

Those in Go, Rust and JavaScript make one transaction on the store for each request. They have the same keys, so each can be upgraded to another. A value is decimal numbers with commas between.

| key | value |
| --- | --- |
| `settings` | The number of accounts, their first balance, and how many payments are kept. The first start fixes these. |
| `requests`, `payments` | How many there have been |
| `account/N` | Its balance and what it holds, once either has changed |
| `payment/N` | Its state, account, merchant and amount |

```sh
make language-guests
benchmarks/languages/run.py --overload
```

One guest has three hosts and one gateway to itself, on a virtual machine with 32 threads of an AMD EPYC. Up to six such clusters ran at once, on separate cores. Bodies have about 500 bytes, and every setting is the default, `--mips 832` included.
A CPU-second counts all three replicas, the gateway, the controller and etcd. Each of three runs is shown. **Bold misses the target**, which is a p99 of 30 ms.

| ledger | instructions | requests/s | p99, ms | replies per CPU-second | the last release's, and its rate |
| --- | --- | --- | --- | --- | --- |
| Rust, with serde_json | 90,000 | 5,000 | 30, 30, 30 | 2,690, 2,520, 2,670 | 2,150, 2,170, 2,260 at 5,000 |
| SQLite | 59,000 | 5,000 | 29, 29, 30 | 2,210, 2,060, 2,150 | 1,980, 1,940, 2,080 at 5,000 |
| Go | 161,000 | 3,000 | **59, 100, 54** | 1,070, 1,030, 1,080 | 420, 400, 430 at 1,000 |
| Go, checking an RS256 token | 300,000 | 2,000, **1,490**, 1,990 | **47, 9,600, 118** | 720, 640, 660 | 31, 32, 34 at 30 |
| JavaScript with no framework | 250,000 | 1,400 | **75, 59, 67** | 550, 540, 560 | failed, 140, 150 at 400 |
| JavaScript, with Hono | 425,000 | 800 | **58, 75, 63** | 350, 340, 330 | 120, 120, 120 at 200 |

The first two ran for 30 s, and the others for 15 s. In one run of two minutes, Rust and SQLite kept their p99, JavaScript had 94 ms, Hono had 77 and was slowed, and **both ledgers in Go fell behind**.

At half of those rates, for 50 s, Go meets the p99 and JavaScript still does not. Each was then offered twice what its clock has room for, by a client that repeats nothing.

| ledger | requests/s | p99, ms | offered a second | served |
| --- | --- | --- | --- | --- |
| Go | 1,500 | 29, 29, 29 | 10,300 | 3,470, 3,930, 3,850 |
| Go, checking an RS256 token | 1,000 | 29, 29, 29 | 5,500 | 1,880, 1,990, 2,050 |
| JavaScript with no framework | 700 | **44, 43, 52** | 6,700 | 1,870, 1,840, 1,520 |
| JavaScript, with Hono | 400 | **41, 50, 43** | 3,900 | 1,060, 1,100, 1,000 |

**A higher `--mips` does not help Go or JavaScript while they are interpreted.** Such large, branchy programs take about 2 ns of a host for each counted instruction, where the default clock allows 1.2. So their steps are late, and slip.
Machine code is the remedy. A profile shows where a program's instructions go, and the journal has Go's and JavaScript's.
