# Less on the disk

## The problem

`lost-hosts` had a p99 of 2 to 8 s on one disk, which [sustains just under 500 MB/s](what-stops-lost-hosts.md). The aim is 50 ms. The plan was one budget for all bulk on a disk, which yields to logs by their measured sync time. We first counted the bytes, with a preloaded library.

## Where the bytes go

These are multiples of what clients sent, at full size. The second column is the median of six runs.

| | before | now | by what |
| --- | --- | --- | --- |
| Snapshots | 7.6 | 2.2 | [Patches](patches-in-snapshots.md). First snapshots are 1.3 of the rest. |
| Logs | 5.1 | 5.4 | Nothing was changed. |
| Copies to new replicas | 2.0 | 0.8 | We did not trace which change did that. |
| Hosts' scrubbers read | 3.3 | 2.0 | The two rules below |
| Three archivers | 3.7 | 3.0 | A shorter code for entries |

Hosts now write 8.2 to 8.8 times what clients send, where they wrote 13 to 16. Once the first snapshots are stored, all nodes together read and write about 380 MB/s.

**Why the log is over 5 and not 3.** Zeros are 1.05, since each log grows to its working size in the first minute. Each of 310,000 commits begins and ends within a sector, which we reckon at 0.6. The other 0.7 is fourth replicas, the log that a new replica is sent, records that are written again, and framing. We did not split that.

**`dense` has little to remove on hosts.** At a tenth of its size, they wrote 58 MB/s of log for 20,000 requests a second, which is about 970 bytes for each copy of a request with its headers. Snapshots took 12 MB/s, and scrubbers read 7. The full load thus needs about 700 MB/s for its hosts alone, and half of it 350.

## The scrubber

The promise is a minute, plus a second for each 4 MiB in the folder. The scrubber used only the larger of the two parts, so beside a busy log it never stopped.

- A round that has yielded to the log is now followed by a rest of 20 s.
- A large segment of the log is not read until it is 25 s old, and by then a busy log has mostly discarded it. Damage in a log needs no new snapshot, so it is still mended within the minute.

With patches alone, one run at full size read 2,330 MB of log and 5,170 of snapshots. With these rules it is 50 to 110, and 3,700 to 4,300. They spend slack in the promise: corruption on a large, busy host is found later than it was.

## A copy that a guest waits for

It waited in the disk's queue for each 128 KiB. When commits took 4 ms, such copies of 50 MiB took 1.5 s. A slice is now 512 KiB. On a disk that is not crowded, the quickest copies take 0.3 to 0.4 s, against 0.5 to 0.6. We could not tell the p99s apart.

## Yielding by measured sync time gained nothing

[The patch](patches/yield-by-sync-time.patch) has each process compare its recent commits with its usual ones. When they are slower, it uses only every second to fourth gap, and its scrubbers wait for those too. It is turned on by `YIELD` in the environment.

Each run had a virtual machine of 32 cores to itself. Under 0.1 cores were stolen, except 0.5 in the one in brackets.

| p99, ms | not yielding | yielding |
| --- | --- | --- |
| The hosts' changes alone | 341 | 149 |
| With the archivers' | 30; 143 | 277; (148) |

The runs differ by more than the rule does, and with it the slowest copies took up to 3.6 s, against 1.7. It can do little, because no bulk may wait long. A snapshot bounds a replacement, a copy ends a pause or a risk, and the scrubber has its promise. A delay of a second or two does not help a disk whose limit is an average over ten. So it was not kept, and bulk still goes [in the gaps](writing-in-the-logs-gaps.md).

We also suspected the folder's syncs when a log discards segments. They took 0.3 ms in the median and 5 ms at the 99th percentile, on ext4 with no journal. A file system with a journal was not tried.

## What came of it

Six more runs on such a machine, with all of these changes and at most 0.02 cores stolen. A *stall* is a tick in which four hosts or more had a commit of over 8 ms. A run has about 8,500 ticks.

| | urgent slices of 512 KiB | of 128 KiB |
| --- | --- | --- |
| p99, ms | 28; **144**; **145** | 26; **148**; 26 |
| The longest stall at a client, s | 0.8; 1.0; 1.1 | 0.8; 1.3; 1.0 |
| Stalls | 11; 8; 3 | 7; 137; 10 |
| Healthy replicas rebuilt | 0; 0; 0 | 1; 0; 1 |

Each of the two runs that rebuilt a healthy replica also moved one to keep tenants apart.

## What stands in the way

**The aim of 50 ms is met in half of the runs.** One miss was the disk's. Its commits had a p99 of 7 to 12 ms for the last 30 s, with no more traffic than before.

The other two had almost no stalls, and their median guest had a p99 of 22 ms. A large guest's replies took about 150 ms, which is the schedule's rung of 128 ms. The same p99 comes with the files in memory, at a quarter of the size on a busy machine. There we watched a large guest slip three times as it lost a host, and then stay on that rung for over 4 s, though it owed only 19 bits. That is [a hold](../docs/schedule.md#holds). One such hold of a busy guest is about a hundredth of all replies. We did not trace why its seats were late again after the pause.

The few stalls that are left do not begin beside snapshots, which were written at or below their mean rate just then. They begin beside large writes of the logs themselves, at 1.5 to 5 times their mean. We take those for a new replica's first log, or the inputs that waited through a pause, and have not shown which.
