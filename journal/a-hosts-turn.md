# What a host's turn costs

## The problem

A host with ten quiet guests wakes 125 times a second, for about three frames and eight requests. Half of its profile is the kernel, and the other half is flat, because everything is cold: the first
touch of any function costs 1 to 3 us. On these virtual machines one sleep costs 26 us, whatever it is for, and a turn has five.

## The log

One process, a write of 8 KiB every 8 ms, with the sleep between them taken off. Two runs on a busy machine.

| | us | sleeps |
| --- | --- | --- |
| `pwrite` and `fdatasync` | 141, 194 | 3 |
| **`O_DIRECT` and `fdatasync`** | 92, 128 | 3 |
| `O_DIRECT` and `O_DSYNC` | 92, 140 | 3 |
| `O_DIRECT` alone, which is not durable | 54, 75 | 1 |

We had [rejected `O_DIRECT`](log-on-disk.md) after measuring a write every 2 ms, which kept the file system's code warm. The format stays as it was: the file rewrites the start of the last sector, as the page cache did.

One of the three sleeps is for the inode. This ext4 has no journal, and so writes a changed time stamp even for `fdatasync`. Syncing some other, clean file would flush the disk without that, but no standard says that it must, so we did not.
An asynchronous write with `O_DSYNC` would move two sleeps to a kernel thread, where our number does not count them. That is no saving.

## TLS on links

OpenSSL was 8% of a host and 10% of a gateway, and little of that was the cipher. One record, in us, on a core whose caches were emptied and on a warm one:

| | 300 B | 2,000 B | 16,000 B |
| --- | --- | --- | --- |
| OpenSSL's `EVP`, without `libssl` above it | 1.98, 0.21 | 4.19, 0.65 | 5.15, 3.03 |
| libsodium, AES-256 | 0.38, 0.26 | 1.59, 1.06 | 7.04, 7.15 |
| **Intel's multi-buffer library** | 0.48, 0.05 | 1.36, 0.12 | 0.97, 0.69 |

A framing of our own would have been shortest, and a protocol that nobody has reviewed. The kernel's TLS is not in every kernel, and not in this one. So we do what it does: OpenSSL shakes hands, and 130 lines seal and open standard TLS 1.3
records. The tests run them against OpenSSL in both directions. Clients' connections stay with OpenSSL, since a client may send anything that TLS allows.

Two clusters at the same time, one run each: **everyday 3,883 to 4,344** replies per CPU-second, and a quarter of the busy load 19,238 to 20,483. We had guessed 6%. As a shared library it added 2.8 MB of resident pages to every process, so its two routines are linked in.

Neither OpenSSL 3.0 nor this renews a link's keys. TLS advises that after about 380 GB.

## Waking once, not built

A host wakes for a tick's first frame, and sleeps again while the other gateways' frames gather. Waking once, by the clock, would save that sleep and the gateway's interrupt for it: about 8% in all. The skeleton that we
measure ourselves against does so.

But a frame that comes after that moment would wait for the next tick, and miss its deadline. One allowance of 10 ms becomes two fixed ones, of perhaps 4 for the way down and 6 for the rest. By [the measured curve](../docs/timing.md), that makes slips several times as common.
Listening again after the turn does not help, since the next tick's first frame then wakes the host. A gateway could ring a second bell for a frame that it knows to be late, but it does not know what the network will add. We kept the slack.

## Profile-guided optimisation, not kept

We expected it to pack a turn's cold code into fewer lines. We trained on `everyday` and `uneven`, kept the hot section in the huge page, and ran it beside the ordinary build, on a busy machine.
The hosts took 0.93 and 0.95 CPU-seconds a second, against 0.94 and 0.96. `busy` gained 1%, and `uneven` lost 4% at a rate that was 7% lower.

Those runs showed something else. The hosts took the same CPU at 4,200 and at 4,900 requests/s: 37 ms a second each, or 300 us a tick. On everyday traffic a host is paid for by the tick, and hardly by the request.
It makes 35 allocations in a turn, and a better allocator [gave 2%](the-build-and-the-allocator.md), so we left those.

## Smaller

A host used to look at all of its replicas five times in a turn, and at all of their logs for each commit. It now polls those that are in the middle of something, and reclaims the log ten times a second. A timer for a report that had
already left woke it once more on each tick. Those were about 4% of its profile together.
