# Writing less, and in the log's gaps

## The problem

With all hosts on one disk, our own bulk writes stalled every log at once. An earlier trace had found that 441 of 498 late steps lay in a stall of many hosts' syncs, and that the same load had a p99 of 22 ms in memory and 78 on the disk.

We made the scenarios harder, and recorded every read, write and sync of hosts and archivers with a preloaded library. These are single runs of 30 or 40 s, on a virtual machine of 32 cores whose disk syncs about 2 GB/s.
A *stall* is 20 ms in which eight hosts or more had a commit of over 7 ms.

| | `churn` | `sales` | `everyday-kill` | `everyday-slow-host` | `lost-hosts` |
| --- | --- | --- | --- | --- | --- |
| Clients sent, MB | 348 | 615 | 416 | 411 | 1,519 |
| Hosts' logs | 3,276 | 4,423 | 3,205 | 3,161 | 7,393 |
| Snapshots | 8,370 | 3,473 | 3,315 | 3,315 | 10,752 |
| Copies to new replicas | 819 | 362 | 513 | 414 | 3,150 |
| Read from the disk | 4,889 | 3,671 | 2,455 | 2,567 | 2,871 |
| Stalls | 722 | 200 | 27 | 95 | 1,557 |
| p99, ms | 884 | 143 | 52 | 257 | 13,440 |
| Cores stolen | 1.5 | 2.6 | 0.2 | 0.6 | 8.1 |

- All 95 stalls of `everyday-slow-host` came in its first five seconds, beside 1 GB/s of first snapshots. The debts from those made the p99 of the whole run.
- The longest stalls, of up to a second, came beside the scrubbers. Hosts that start together read together, every 15 s.
- The stalls of `everyday-kill` at the loss came with little traffic. The benchmark was deleting the wiped host's folder, on the disk of all the others. It now sets it aside.

## Gaps

A host commits for 1 or 2 ms of each 8, and gateways tick together, so the disk is idle for most of a tick. A scratch program had 45 threads commit 8 KiB on each tick, beside threads that wrote slices of 128 KiB. The machine was busy, so go by the median.

| writers | a commit's p50, p90, ms | bulk, MB/s | the same, only within 2 ms after a commit | bulk, MB/s |
| --- | --- | --- | --- | --- |
| 0 | 1.2, 1.4 | | | |
| 1 | 1.2, 1.5 | 608 | 1.1, 6.2 | 156 |
| 4 | 1.7, 2.7 | 1,333 | 1.1, 2.9 | 386 |
| 40 | 9.4, 13.3 | 1,828 | 1.2, 4.2 | 1,210 |
| 40 that read | 6.8, 9.6 | 2,109 | 1.2, 2.9 | 1,237 |

So one writer is harmless, and forty are not. The gap costs a lone writer three quarters of its speed. That is why a paused guest's copy does not wait, why the last slice of a file does not, and why no file waits over 3 s. A sync after each slice gained nothing.

| option | why not |
| --- | --- |
| A fixed rate for each host | It is too much for forty hosts, or too little for one. |
| One writer for the machine, by a lock | A frozen or hostile host could hold it. |
| Resting in proportion to each slice's time | Tried earlier, with six times its length: pauses passed 2 s. It also ignores when the log needs the disk. |
| Gaps for the scrubber's reads too | The archive is verified by the same call before each stop, and would take several times as long. The scrubber has a rate of its own. |

## First snapshots

A guest stored its first snapshot at its first checkpoint, 2 to 4 s after it began. For one that fills 48 MiB as it starts, that is 144 MiB which help nobody: running its start again is quicker than fetching them.
So a first snapshot that is larger than any log it could let go now waits, for 15 to 30 s for each 8 MiB, and four minutes at most. The bounds on a replay still hold: 24 MiB of log, and 200 million instructions. Each byte that a replay would hash counts as an instruction, since it now passes up to 120 checkpoints and not 15.

A guest that lives on still writes that snapshot, later and at a time of its own. So a short run flatters this change, and the table below also has runs without it.

We did not put off small first snapshots, which would save about 1.5 times the clients' bytes in `churn`. Nor later ones: the mending of rot counts on a new snapshot within 30 s.

## The scrubber

The plan was to scrub hourly. But rot is promised to be mended within a minute, and that may need a new snapshot, which takes up to 34 s. So the period is 25 s in place of 15, and each host begins at a time that its name gives.
Beside a busy log a long round read 2 MiB/s, where the promise needs 4. That is corrected, and costs reads.

## What came of it

The same recording, with all of the above and [an archive that is not compressed](an-archive-that-is-not-compressed.md). One run each, on another such machine, from which under 0.1 cores were stolen. So only `everyday-kill` above is a fair comparison of the p99, though the bytes compare everywhere.

| | `churn` | `sales` | `everyday-kill` | `everyday-slow-host` | `lost-hosts` |
| --- | --- | --- | --- | --- | --- |
| Stalls | 5 | 0 | 0 | 2 | 435 |
| p99, ms | 21.9 | 22.4 | 22.0 | 22.0 | **531** |
| The worst guest's | 27 | 29 | **273** | **52** | **768** |
| Hosts' bytes over the clients', before | 36.2 | 13.6 | 17.2 | 17.0 | 15.7 |
| After. The aim is 7 | **15.1** | **10.2** | **11.5** | **11.4** | **16.5** |

Each change by itself, on that machine, in `everyday-slow-host`. The last two runs took 15 s.

| | stalls | a commit's p99, ms | p99, ms |
| --- | --- | --- | --- |
| All | 2 | 3.3 | 22.0 |
| First snapshots at once | 22 | 7.2 | 181 |
| That, and no gaps | 72 | 10.8 | 156 |

So putting off the first snapshot mends the p99. The gaps take away two thirds of the stalls, and did not move that p99: fifteen large snapshots at once still left 615 slips, against 935. In `lost-hosts`, without either change, the first 30 s had 599 stalls and with both 22.
The scrubber's change was not measured apart.

## What is left

- **`lost-hosts` misses by far.** It was calm for 30 s, and after its fourth loss the disk stalled for the rest of the run. By then the machine had written about 20 GB, at 700 MB/s. We suspect that the hypervisor's cache was full, and that the benchmark's short probe overstates what such a disk can keep up. That is not shown.
- Its guests store 48 MiB for each 18 MiB of log, on three or four hosts, which is 8.6 times the clients' bytes. The 2 s for a replacement demand that of a guest with three seats. One with four could store half as often, and snapshots of single words in place of pages would end it. Neither is built.
- **A quiet host's log is 8 to 10 times the clients' bytes by itself.** In `churn`, each of 303,000 commits wrote about 4 KiB more than its records, since it begins and ends within a sector: 3.5 times. Beginning each block at a sector would halve that, in a new format. Sectors of 512 bytes would only hide it, since this disk's are 4,096. By our reckoning the three copies are about 4 times, and the rest is the zeros of a log that is still growing.
- In `everyday-kill` the worst guest is one that lost a seat, and paused for a quarter of a second. Only a fourth seat avoids that.
- An archiver's stops called for a closing of their own whenever they met one, so `churn` had 22 closings where 6 were due. That was found in these runs and corrected after them.

## The final code, on a disturbed machine

[Nine more runs](../docs/performance.md#the-tail-with-all-nodes-on-one-disk) met a hypervisor that took 0.4 to 12.4 cores. Only the run that lost least met its p99. So they neither confirm the quiet runs nor show what the late first snapshots cost, for which the run of 130 s was meant.
`lost-hosts` failed there: after 57 s its busiest guest had 133,000 requests unanswered, and gave under 800 replies a second. That run reported no stolen CPU, since it failed first, and kept no logs. We do not know whether the gaps, the late first snapshot or the machine caused it. It should be the first thing to reproduce.

## The rule

So that other writes do not delay the log, a node writes snapshots, modules and archive files, and frees deleted files, in slices. A slice begins only within 2 ms after one of the node's commits, since all hosts of a machine commit at the same moment of each tick.
A slice does not wait if the log has been idle for a second, if its guest is paused for it, or if its file has already waited for 3 s.
