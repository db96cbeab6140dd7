# The log on disk

A host commits every 2 ms, from 100 bytes to 100 KiB, and in our tests 30 to 60 hosts share one disk.
CPU per commit is what counts. Also, 600 idle hosts must not each claim a segment of 8 MiB.

## Which system calls

Thirty processes, each writing and syncing every 2 ms, on ext4 on one virtual disk. Two runs, while the
machine was shared, so the figures are noisy. CPU is the writer's own, and includes its sleep. It does
not include the kernel's journal thread.

| microseconds of CPU a commit | 600 B | 8,000 B | 50,000 B |
| --- | --- | --- | --- |
| append, `fdatasync` | 77, 102 | 137, 174 | 166, 184 |
| zeroed file, `fdatasync` | 70, 68 | 66, 91 | 104, 108 |
| zeroed file, `O_DSYNC` | 70, 89 | 68, 93 | 105, 100 |
| zeroed file, `O_DIRECT`, `fdatasync` | 71, 77 | 65, 83 | 85, 74 |
| zeroed file, `O_DIRECT` and `O_DSYNC` | 79, 73 | 64, 82 | 78, 74 |

Not growing the file is the gain: at 8,000 bytes it halves the CPU, and the wait falls from 1.7 and
2.0 ms to 0.36 and 0.51 ms. We expected more of `O_DIRECT`. It saves nothing on small commits, and about
30 us on one of 50,000 bytes, which holds a hundred requests. That does not pay for aligned buffers,
padding and a second kind of file. We kept buffered writes and `fdatasync`.

## Zeroing without a stall

Zeroing a whole segment first would cost 600 idle hosts 4.7 GiB, and one commit in each segment the
time to write 8 MiB. Instead a commit that must grow the file adds zeros after its own block, in the
same write and sync: 4 KiB at first, doubling up to 256 KiB. A busy host soon stops zeroing altogether,
because discarded segments are reused.

A reused file is full of valid old blocks. Rather than clear it, each block's checksum is seeded with
the one before, back to the segment's number.

The first idea for reuse was to overwrite the oldest file in place, with no rename. It was dropped on
paper: a crash can keep the old header and some new sectors. That looks like damage at the head of the
log, and all that follows damage is given up. So a discarded file is first renamed, durably.

`benchmarks/storage`, 30 hosts, uneven sizes, load average 14:

| mean size | CPU a commit | p50 | p99 | worst |
| --- | --- | --- | --- | --- |
| 200 B | 62 us | 0.33 ms | 1.05 ms | 3.3 ms |
| 6,000 B | 72 us | 0.39 ms | 1.84 ms | 144 ms |
| 50,000 B | 98 us | 0.65 ms | 3.50 ms | 8.3 ms |

The 144 ms was not explained. Other programs were using the same disk.

## What a restart must redo

A process that is killed between its write and its sync leaves the block in the page cache. The next
process replays it and tells the gateway that it has it. After a failed sync it is worse: Linux marks the
pages clean, so a second sync succeeds and writes nothing. Opening therefore writes the last block again
before it syncs. The simulated disk behaves in the same way.

## Snapshots

Pages have a checksum each, and not one for each piece. A reader can then skip dead pages unread, and
compaction copies live ones without hashing them. Damage is carried into the new file and found by the
next reader: failing there would turn one flipped bit into a failed disk.

Same benchmark, 128 MiB of state in the page cache: opening and reading it took 33 to 43 ms, however
scattered. Storing a change to 10% of it took 12 ms, and a compaction 149 ms.
