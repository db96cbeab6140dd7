# Bodies of 16 MiB

**The problem.** No body could pass 1 MiB (`report-over-a-mebibyte`). Its tests here are `cluster.large_bodies`, the replica's `LargeBodies`, and three stories of the simulator.

## The options

| option | outcome |
| --- | --- |
| Raise the constant | Not built. The core thread would copy, sign and frame 16 MiB in one tick, which by estimate is 40 ms for every guest of the gateway. |
| Cut entries on the link alone | Not built. The MAC over a whole entry would remain. |
| Stream bodies to the guest | Not built. Every SDK would change, and a key's fingerprint needs the whole body. |
| Vote on each piece of an output | Not built. Open calls, replays and resending after a reset all expect one output. |
| Pieces in the log going in, and on the link going out | Chosen. The inbox, the key table and the vote see whole messages, as before. |

Pieces do not help the replica, which must still copy 16 MiB several times within one step. Charging virtual time afterwards is no use, since the step in which the work begins is already late.
So the replica first emits a notice, and waits two ticks. The gate then holds a higher rung for a while.

To raise the rung when the notice is *voted* would show when its copies came. To raise it when the notice is *released* is too late if an earlier hold ends just then. So it rises when the notice's own step is due: by then it has come, or the step has slipped.

## What went wrong

- **Output pieces at first went at 256 MB/s.** Three copies kept the core thread busy for long enough to hurt its other guests, probably by `IntakeLimit`'s pause. They now go at 80 MB/s, and so an output of over 4 MiB needs a second, longer wait.
- **A backup with a large reply was made, and then refused** by three separate checks of size. A test of a real restore found the first.
- **Go's `io.ReadAll`** took 160 MiB for a body of 16, and crashed a guest of the default size.

## Measured

A neighbour had 500 payments a second, on the same gateway and one of the same hosts, beside echoes of 8 MiB a second. The echoing guest's hosts had two cores, and all else two. The machine's load was 50 to 120 on 32 cores.

| the neighbour's p99, in ms | no echoes | of 1 MiB | of 16 MiB |
| --- | --- | --- | --- |
| pieces at 256 MB/s | 23, 27, 23 | 23, 38, 22 | 139, 93, 105 |
| at 80 MB/s | 25, 22, 23 | | 34, 58, 104 |
| and one buffer for the seats' copies | 22, 26, 23 | | 29, 33, 47 |

A profile of the second row had 11% of the gateway's time in zeroing pages, which led to the third. Its twelve echoes cost their guest no slip, against one and two in the rows above.
The neighbour never slipped, but its longest replies still took 70 to 120 ms, and that is not traced.

With the wait of 256 ms alone, an upload of 16 MiB took 0.9 s, a download 0.6 and an echo 1.1 to 1.5. Passed on, they took 1.4, 1.1 and 2.2.
Of those sixteen requests one cost slips, a late step and an overrun, and had a seat replaced. In it the guest filled 16 MiB of fresh memory, before any notice.

## Left

- The clock undercharges fresh pages. A notice on `memory.grow` would cover that, but would add 256 ms to payments whenever a Go heap grows.
- A large call and its result are copied whole on the core thread.

## The longest replies, traced

`perf` showed the client thread zeroing huge pages for 58 and 36 ms on end. An answer that was kept for that thread forgot its owner, so the path that shares a large body was never taken, and all 16 MiB were copied.
With that mended, and large buffers in small pages, the neighbour's longest reply fell from 111 and 116 ms to 52 and 74. Its p99, on a busy machine, was 30 and 39 before, and 31 and 55 after.

## As built

The gateway seals one piece of an input in each batch, at twice the guest's allowance of bytes, and replicas join them. A seat sends an output 128 KiB at a time, at 80 MB/s, and the gateway votes on the whole.
A replica gives notice two ticks before it takes, sends or replays a large body. A notice is voted, and takes effect only when its own step is due. So the longer wait follows from the arrivals and the program alone.
Beside an echo of 16 MiB every 2 s, a neighbour's p99 was 22.0 to 22.5 ms against 21.5, and its p99.9 was 26 to 28 against 22.
