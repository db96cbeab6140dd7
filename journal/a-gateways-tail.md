# A gateway's tail

## The problem

`busy` missed its p99 of 25 ms with no slip, and one gateway could not carry `everyday`. A prototype had found stalls of 9 ms on each fresh huge page, where the hypervisor supplies memory only at its first touch.

## The heap

| | |
| --- | --- |
| Small pages | No long stall, and a tenth less memory. But a gateway cost up to 8% more, and the only gateway of `everyday` had a p99 of 25.8 and 24.8 ms, against 23.4. |
| Touching 192 MiB at the start | Several times a quiet gateway's memory. |
| **Growing 2 MiB ahead, on another thread** | In 6 s of growth the core thread took no page fault, against 10. |

`HeapGrower` knows nothing of the allocator. It allocates a block to see where the next would be. Only the core thread has one, since that holds the logs. A client thread still stalls when thousands of new connections grow its heap,
and the core thread may once in each of mimalloc's segments.

## What else stalls it

Single runs of `busy --scale 0.5`, of 9 s, on a quiet machine.

| | replies per CPU-second | p99, ms |
| --- | --- | --- |
| 377a8be6 | 15,264 | 24.1 |
| the new features | 14,404 | 24.3 |
| and a cheaper turn, with a log of stalls | 14,673 | 25.8 |
| hosts pinned | 15,096 | 26.1 |
| hosts pinned, small pages, with the log | 15,708 | 26.6 |
| hosts pinned whatever they wait, small pages, Reno | 16,059 | 26.9 |
| **hosts and gateways pinned**, small pages | 15,364 | **22.9** |

The last row was luck: [repeated runs](pinning-loops.md#kept) did not bear it out, and gateways are not pinned.

We had expected the longest spells without a sleep to hold page faults. Most held none. They were a client thread's, which writes replies for half of every tick, and most had several preemptions, up to 33.
That machine never gives memory back to its hypervisor, so it understates the fresh pages.

A pass of a fifth of a tick, in place of an eighth, showed no clear gain, and would let a flood delay its neighbours' seals for longer.

## Packing for the archive

With the archive on by default, `busy`'s p99 went from 25 ms to 33. We first suspected our pins, and then the archiver's writes to the hosts' disk.
It was the core thread. Four times a second it compressed the logs of 16 guests at once, however large: about 4 MB for five busy guests. A guest's saved entries now leave as soon as they reach a certain weight.

The p99 in ms, in runs of 8 or 9 s. The last two rows ran alternately, on another machine than the first, and with [fewer pins](pinning-loops.md#kept).

| | `uneven --scale 0.5` | `busy --scale 0.5` | `everyday --gateways 1` |
| --- | --- | --- | --- |
| only by the period | 29.1; 28.0; 107 | 36.2; 30.9; 44.2 | 33.5; 26.3; 27.1 |
| at 128 KiB | 24.3; 23.9; 22.7 | 28.8; 26.6; 26.6 | 32.2; 29.7; 25.3 |
| **at 32 KiB** | 22.9; 22.7; 22.9 | 28.0; 25.8; 28.8 | 26.6; 93.2; 26.6 |

The archiver now syncs more often, which adds about a fifth to the machine's flushes. The core thread still does the compressing, sometimes just before it seals. That belongs on another thread.
