# What stops `lost-hosts`

## The problem

`lost-hosts` had a p99 of 531 ms, where the aim is 40, and had once failed outright. Hosts wrote 10 to 17 times what clients sent, where the aim is 7.

We recorded every read, write and sync of hosts and archivers with a preloaded library, on virtual machines of 32 cores. Each figure is of one run, and these are all the runs that had such a machine to themselves.

## It is the disk's sustained speed

| `lost-hosts` | cores stolen | p99, ms | the worst guest's | hosts' bytes over the clients' |
| --- | --- | --- | --- | --- |
| With [an archiver that writes once](an-archiver-that-writes-once.md) | 0.03 | 7,983 | 9,126 | 16.3 |
| That, and bystanders | 1.1 | 2,051 | 5,611 | 14.9 |
| That, and up to 48 MiB of log between snapshots in place of 24 | 0.7 | 4,711 | 7,144 | 13.6 |
| As the second, with the data in memory, for 40 s | 0.01 | **25.1** | **29.9** | |

The second run had a p99 of 29 to 38 ms in each 5 s of its first half, through three losses. Then, with no more traffic than before, the median commit went from 1.6 ms to between 7 and 15, for 15 s. In the first run it reached 29 ms.

A scratch program with none of our code shows the same. It had eight threads commit 8 KiB on each tick, and offered 700 MB/s of direct writes to new files:

| seconds | taken, MB/s | a commit's p50, p99, ms |
| --- | --- | --- |
| 0 to 10 | 700 | 0.6 to 0.9, 1.7 |
| 15 to 40 | 471 to 496 | 5, 9 to 12 |
| 40 to 50 | 804 to 890, catching up | 4, 11 to 16 |

So this disk can keep up under 500 MB/s, and `lost-hosts` writes 500 to 900 and reads up to 170 more. The scenario's probe of 192 MiB says about 2 GB/s. By the lower figure, the six copies of what clients send take two fifths of the disk, where the scenario means to stay within a third.

The busiest guest logs 9.5 MB/s, and fares worst by far. We did not trace why. The outright failure came again only on four starved cores, with the data in memory, where that guest gave 550 replies a second and its queue grew.

## Where the bytes go

| in the second run | MB | over the clients' 2,024 |
| --- | --- | --- |
| Snapshots | 15,366 | 7.6 |
| Logs | 10,331 | 5.1 |
| Copies to new replicas | 4,023 | 2.0 |
| Three archivers | 7,566 | 3.7 |
| Read from the disk, mostly by scrubbers | 6,725 | 3.3 |

## What we tried, and did not

| option | what it gives | why not |
| --- | --- | --- |
| A snapshot only once the log has its size, up to 48 MiB | The third row above. We had expected two fifths fewer bytes of snapshots, and the rate fell by under a tenth. | It would lengthen a replacement and a gateway's failover. The bound on the log is not what mostly calls for these snapshots, or not alone. |
| Begin a block of the log at a new sector where that saves one | By our reckoning a tenth of the bytes of `churn`, and no write or sync | It needs a new format, and a quarter more zeros and scrubbing. The aim would still be missed twice over. |
| Snapshots of changed words, in place of pages | Nearly all of the 7.6, since this guest changes one word of each page | Reading, scrubbing and mending a snapshot all go by whole pages. It is the only way we see to bring this scenario under the disk's speed, and [was built later](patches-in-snapshots.md). |
| More threads for bulk work on hosts | Not measured. A thread that sleeps until a gap held up the queue, in a scratch program for 6 s. | Kept: there are 16, in place of 4. |

**A quiet host cannot reach 7 on a disk with sectors of 4 KiB.** In `churn` each commit has about three requests. Three copies and their least padding come to over 5 times the clients' bytes, before any snapshot.

## The other scenarios

These are of the second run's code, with at most 0.2 cores stolen.

| | seconds | p99, ms | the worst guest's | hosts' bytes over the clients' | each archiver's |
| --- | --- | --- | --- | --- | --- |
| `churn` | 30 | 22.2 | 29 | 15.2 | 1.92 |
| `sales` | 30 | 30.5 | 48 | 10.0 | 1.51 |
| `everyday-kill` | 30 | 22.1 | 82 | 10.6 | 1.63 |
| `everyday-slow-host` | 120 | 28.5 | 37 | 10.0 | 1.67 |

The last had a p99 of 22 ms in each 10 s of its first minute, and 28 to 30 in its second. Large guests' first snapshots begin to fall due after a minute, and so do the fourth replicas that are built as a precaution. That run was not traced, so we do not know which it was.
A quiet guest's entries are still written twice by an archiver, which is why those figures pass 1.5.
