# A wider model of the cache

The model's first level had 32 KiB. Go and JavaScript use several hundred for each request, so they took the interpreter's slow path for lines that a real processor still had.
A prototype with 512 KiB saved a quarter to a third of their time.

## Three designs

| design | what came of it |
| --- | --- |
| 8,192 direct-mapped lines, and as the second level every used line of 1,024 pages | A hole. `chase 4 MiB`, a new program of the clock's benchmark, took 2 s for a virtual second, and once 13 s on a crowded machine. We had priced the real third level as if it were ours. |
| The same, with the second level bounded at 1 MiB | It closed that hole, and changed no ledger's count by 0.1%. But code and data evicted each other. Leaving out the checks of code alone made machine code 12% quicker. |
| **The first level is a set, which is emptied when it is full** | Machine code took 9 to 15% less than with the second design, in six pairs of runs. The interpreter took the same. |

The direct-mapped table is now only a filter, and no part of the state. That has three more uses:

- Format 3's model sits behind the same filter, so one set of handlers serves both formats. A test has the cost and the saved bytes that the last release's model gave for a million accesses.
- A watch just empties the filter. The prototype marked entries of the replicated table, and once diverged for it.
- The state is 24 bytes for each page, which a savepoint copies whole. The prototype copied 52 KiB.

Its pages were direct-mapped too. Of 300 busy pages, a quarter would then share an entry with another, so ours leave in the order in which they came.

A saved machine says which model it has, and the guest's settings do not. An upgrade that changes only settings reopens the same program, and must not lose its model.

## What it gains

One warm replica on an idle machine, at 10,000 mips, where a reply counts more than at 832. Format 4 has the longer savepoints too.

| ledger | format 3 | format 4 |
| --- | --- | --- |
| Rust | 102,000 instructions, 74 µs | 102,000, 72 |
| SQLite | 81,000, 89 | 79,000, 70 |
| Go | 242,000, 265 | 218,000, 181 |
| JavaScript | 358,000, 501 | 315,000, 363 |
| Hono | 590,000, 930 | 498,000, 619 |

It costs a core of up to 50 KB where that had 22.

## Savepoints

Copying pages was 2 to 3% of an interpreted ledger's profile, and 8 to 10% as machine code, the guest's own copies included. A savepoint now serves for 4 ms, and a crash is charged 3 ms more for that. Its gain was not timed alone.

## Rust

An allocator with lists by size, a strict check of UTF-8 before the lossy one, and bulk memory together took a transfer from 116,300 instructions to 101,500.
The prototype's lists were unbounded, so memory that was freed in one size could never serve another. Each now holds 32 blocks.

## What else the profiles showed

No handler has more than 3% of Go's or Hono's time, and the model's slow path has 1.5%. We added no more fused handlers, since [they had gained little](large-programs.md).

## A target that was missed

No program of the clock's benchmark was to take longer for a virtual second than the worst had. On an idle machine, in one run of each:

| | the worst, in seconds |
| --- | --- |
| The last release | `20000 shuffled binary` 2.49 |
| Interpreted | `chase 1024 pages` 2.70, `chase 512 KiB` 2.69, `wait` 2.65, `chase 512 pages` 2.62, `chase lines that share entries` 2.61 |
| Machine code, at 832 mips | `wait` 3.19, `memory.grow` 2.70 |

`chase 512 pages` had taken 1.31, so the wider first level doubled it. We had guessed from the prototype's figures that it would not change. Counting each page as several lines of the first level should price it, and was not tried.
`wait` had taken 1.42. It touches no memory, and the benchmark now runs in format 4, so we suspect that format's longer path through the engine.
