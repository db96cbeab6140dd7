# Pinning loops, and what else a reply's cost would not yield to

## The problem

The aims were 1.5, 1.35 and 1.25 times the replies per CPU-second of 377a8be6, on `everyday`, `uneven --scale 0.5` and `busy --scale 0.5`. Encryption at rest and callers' identities had first made a reply dearer:
side by side with 377a8be6 we had 0.98 and 0.95 on quiet guests, and 0.97 and 0.99 on a busy one. **All three aims are missed.**

The profile is flat. Half of a node is the kernel, and no function of ours has 1% of an everyday node. What is left is misses of the caches and the TLB.

## Each change by itself

Single runs of 9 s on a quiet virtual machine of 32 cores, in this order, with one seed and every reply checked. That machine drifted by a tenth within three minutes, as the first and last rows show.
The load generator's cost drifts with it, so the last column is the nodes' CPU over the generator's. Lower is better.

| `everyday` | replies per CPU-second | hosts, us | gateways, us | p99, ms | over the generator |
| --- | --- | --- | --- | --- | --- |
| 377a8be6 | 3,564 | 193 | 84 | 21.8 | 5.10 |
| the new features, with the faster cipher and hash | 3,307 | 210 | 88 | 21.8 | 5.40 |
| and a cheaper turn | 3,201 | 213 | 94 | 21.8 | 5.29 |
| and hosts pinned, until they wait 3% of the time | 3,465 | 191 | 93 | 21.8 | 4.98 |
| that, and gateways pinned | 3,601 | 187 | 86 | 22.0 | 4.96 |
| hosts pinned, and woken by the clock | 3,966 | 166 | 82 | 21.8 | 4.50 |
| hosts pinned until they wait 30% | 3,836 | 170 | 87 | 21.8 | 4.74 |
| hosts pinned, and one gateway for all | 4,984 | 146 | 52 | 23.4 | 3.86 |
| 377a8be6 again | 3,186 | 216 | 94 | 21.8 | 5.41 |

[A gateway's tail](a-gateways-tail.md) has the same for `busy`.

## Kept

**Pinning** takes 10 to 14% off a quiet host. A fixed table of cores would do harm wherever two clusters share a machine, so a loop is pinned where the kernel put it, and lets go if it then waits longer for a core.
Two quiet hosts on one core wait about 3% of the time, so our first limit of 3% kept moving them. With 30%, busy hosts stayed two to a core. We chose 5%.
Pinning hosts alone made `busy`'s p99 worse, probably because a gateway that strays onto a host's core is preempted by the very host that it wakes. One good run then led us to pin gateways too, which was wrong.
Three alternate runs of `busy --scale 0.5`, of 6 s, with and without all pins and the growing heap:

| | replies per CPU-second | p99, ms |
| --- | --- | --- |
| neither, no archive | 14,834; 14,368; 15,021 | 24.8; 25.1; 25.3 |
| both, no archive | 14,111; 14,521; 14,947 | 28.8; 25.3; 27.4 |
| neither, one archiver | 13,591; 13,723; 13,959 | 32.8; 34.8; 33.1 |
| both, one archiver | 13,973; 13,779; 14,682 | 35.5; 35.9; 35.2 |

So now only a host is pinned, and only while its loop uses under a tenth of a core. That rule has not been timed by itself. The archive's 8 ms had [another cause](a-gateways-tail.md#packing-for-the-archive).

A pinned thread cannot tell which cores its process may use, so one thread is never pinned and only sleeps. Its first version called `pause`, which a host's seccomp filter fails at once: every host spun.

**A cheaper turn** gives about 2% in all, and 5% of a quiet host. Setting and cancelling a timer 1 ms ahead took 21 us, and 4 ms ahead 5, since only the nearer comes before the kernel's own tick.
Slices end by themselves, so the standby thread now waits 4 ms for guests too. Reading a thread's CPU time took 2 to 3 us, twice for each slice. It is now read only after a long slice, so the first half millisecond of an overrun is not counted.

**The links' AES-GCM for the log**, in place of [ChaCha20](a-stop-destroys-the-keys.md), and **SHA-256 without OpenSSL's lookup** each removed under 3%, and each replaced a second way of doing one thing.
With the cheaper turn they won back what the features cost: side by side with 377a8be6, with logs in memory, 1.04, 1.02 and 0.97 on quiet guests, and 1.02, 1.04 and 1.05 on a busy one.

## Against 377a8be6

Three alternate runs of 5 to 9 s on the quiet machine. Ours had the archive on, and every loop pinned.

| | replies per CPU-second | at 377a8be6 | ratio | of the roofline | p99, ms | at 377a8be6 |
| --- | --- | --- | --- | --- | --- | --- |
| `everyday` | 3,458; 3,606; 3,616 | 3,031; 3,360; 3,345 | 1.08 | 53% of 6,800 | 22.0; 22.0; 22.7 | 21.8; 21.8; 21.8 |
| `uneven --scale 0.5` | 8,081; 8,205; 7,785 | 8,040; 8,118; 8,211 | 1.00 | 48% of 17,000 | 29.1; 28.0; 107 | 22.5; 22.2; 22.2 |
| `busy --scale 0.5` | 14,238; 14,512; 13,312 | 14,935; 15,172; 14,897 | 0.95 | 47% of 30,000 | 36.2; 30.9; 44.2 | 25.6; 25.3; 26.3 |
| that, with bare bodies and pipelining | 26,498; 27,310; 24,592 | 26,419; 26,902; 27,304 | 0.98 | | 21.8; 21.8; 22.0 | 21.6; 21.6; 21.6 |
| `everyday --gateways 1` | 4,555; 4,572; 4,471 | 4,334; 4,256; 4,085 | 1.07 | | 33.5; 26.3; 27.1 | 23.4; 22.9; 22.9 |

Private memory, without the archiver's, was 3 to 6% higher.

## Not kept

| | gain | why not |
| --- | --- | --- |
| Waking by the clock: `lets_frames_gather` dozes until 2 ms after the next tick, and never waits | 10% on `everyday` | A frame that comes after the turn waits for the next tick, on all three hosts at once. A gateway that is 4 to 6 ms late would then cost slips, and a neighbour can make it so. It needs a way for a late gateway to wake the host, or a later judging of such a step. **This is the best next step.** |
| Filling one gateway before using the next | 1.3 to 1.4 times on `everyday` | At a deployment nothing tells 150 quiet guests from `busy`'s 20, which need four gateways. To pack them later means moving most guests, while their clients hold the old address. And one gateway at 15,000 a second has 1.6 ms to spare, so none for a flash sale. An operator who knows the load can run fewer gateways. |
| mimalloc for hosts | 0 to 4% | 35 to 85% more memory. |
| Guests keep the loop's thread for 2 ms, and the sync gets no second thread | none seen | With a longer pass too, `busy`'s p99 was 30 ms, with 23 slips. |
| Prefetching a guest's whole frontend at the gateway | none | |
| Reno in place of BBR on all sockets | none | |
| Compressing batches with zstd | 58% fewer bytes, in an earlier prototype | It gave 0.92, 0.96 and 1.02 of the main number. And we could not show that it leaks nothing: one client's request would share a batch with another's, so a frame's length would tell how alike they are. |

We did not skip the log's write of its inode, which is 7% of a quiet host on ext4 without a journal. No documented call does that safely.
