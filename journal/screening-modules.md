# A module is screened before wabt builds its tree

## The problem

wabt decodes and validates for us, but it was written for a developer's own files. Its tree takes about a hundred bytes
for each instruction and is freed by recursion, and its validator works in proportion to the values that an instruction takes. A limit on
the file's size bounds none of that usefully.

## What we did

A first pass, with wabt's streaming reader, checks counts and nesting and drops custom sections. At first it
counted a call or a branch as one instruction. We then wrote 14 hostile modules, most of them close to the limit of
4,000,000 instructions. The worst, in CPU time and peak memory:

| module | counting instructions | weighing their values too |
| --- | --- | --- |
| calls that lack their 256 arguments | stopped after 20 s | refused in 6 ms |
| calls that each leave 64 results | 5.3 s, 2.6 GB | refused in 8 ms |
| branches that each carry 64 values | 3.2 s, 1.1 GB | refused in 15 ms |
| two million branches from 4,999 blocks deep | 1.2 s, 850 MB | the same |
| two million type errors | 1.4 s, 590 MB | the same |

Shortened to fit the new weights, the first three take at most 0.7 s. The payments guest loads in 5 ms.

## What remains

A hostile module can still cost about 1.3 s and 850 MB while it loads, so loading belongs off any thread that has
deadlines. Translating straight from the streaming reader would save the memory, at the price of a callback for each kind of
instruction. We did not build that.
