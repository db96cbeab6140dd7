# Stalls that come after minutes

## The problem

Runs of 20 s had a p99 under 30 ms. Runs of ten minutes had 49 ms (`busy --scale 0.5`) and 368 to 1,100 (`uneven --scale 0.5`), and one of 200 s failed outright with refusals. We had guessed at memory, at the key history and at the machine, and had found nothing.

A scratch build then recorded every step's three copies, and every job of a host that took over 3 ms, with its lane, its time and its CPU time. On a quiet machine of 32 cores:

| `busy --scale 0.5` | late steps of the median guest at 12 ms | syncs over 10 ms | discards, and the disk's time in them | guests' slices with over 10 ms of CPU |
| --- | --- | --- | --- | --- |
| before, 200 s | 158 | 2,239 | 12,712, 26 s | 35 |
| after, 240 s | 4 | 30 | 27, 0.01 s | 0 |

| `uneven --scale 0.5` | | | | |
| --- | --- | --- | --- | --- |
| before, 200 s | 11 | 566 | 8,457, 6 s | 0 |
| after, 240 s | 0 | 44 | 2,194, 1 s | 0 |

The runs "after" also had the longer wait for frames, which is described last. The late steps had come in bunches, on all guests at once: at 60 s, at 104 s and at 160 s.

## At 104 and 160 s: compaction

A snapshot was appended to its file, and the file was rewritten once half of it was dead. Guests of one rate get there together. Sixty replicas then copied their state through one disk, and freed the old files.
[We had met this before](snapshots-by-volume.md), and had taken the cheap cure of freeing in slices. That was enough for three files, and not for sixty.

| option | why not, or why |
| --- | --- |
| Spread the rewrites out, and pace them | On paper only. It hides a cost that grows with the state, and every byte is still written twice. |
| Two files, used in turn | On paper only. Nothing is freed, but all is still copied, and it takes four times the state. |
| **Slots that are used again in place** | Chosen. Nothing is copied or freed, and the file is the state plus one snapshot's changes. |

A flat index would be 0.4% of the state at every snapshot, which for a busy guest is a fifth of its changes. So the index is a tree, whose unchanged pages stay where they are.

**What it costs.** A guest that writes all over its memory leaves scattered free slots, so its snapshots become many small writes. We did not measure that. The file never shrinks. And a copy of a live host's folder is no longer a usable snapshot; its checksums say so.

Files are still deleted when a guest stops or moves, which `uneven` does ten times a minute. The disk's own layer now frees any deleted file half a MiB at a time, and rests nine times as long as each slice took.
That replaces the snapshot store's special case, and covers the log's segments and modules too.

## At 60 s: the key history's index

At 5,000 requests/s the first key leaves the table after a minute. The history's index took its full size of 38 MiB at 4,096 keys, and rebuilding it then touched some 3,000 fresh pages in one step, on all three replicas. These machines charge up to 12 us for a fresh page.
[We had seen long batches there](key-history.md), and had blamed huge pages. The index now stays small up to 66,000 keys, and the full one is brought in page by page meanwhile.

## A sync for each tick, and not two

[The shorter path](a-shorter-path.md) waited 0.5 ms for a tick's frames, on a model's word. A frame that misses the wait costs a second sync, and each sync is three requests to this disk. With 1.5 ms, in one run each:

| wait | `everyday`: replies per CPU-second | disk writes a second | second copy, median and p99 | `uneven --scale 0.5`: replies per CPU-second | second copy |
| --- | --- | --- | --- | --- | --- |
| 0.5 ms | 2,979 | 17,500 | 4.0, 5.4 ms | 6,874 | 4.8, 6.9 ms |
| 1.5 ms | 3,269 | 15,000 | 4.9, 6.1 ms | 7,799 | 4.7, 6.7 ms |

The runs were of different lengths, 60 to 200 s, so the ratios are rough. Both second copies fit the shortest deadline, and the same model had found 1.5 ms no worse for the second copy on separate machines. It is the first copy that pays, and nothing waits for that.
