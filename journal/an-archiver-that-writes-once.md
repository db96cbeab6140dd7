# An archiver that writes once

## The problem

Each archiver wrote 2.1 to 2.5 times what clients sent, where the aim is 1.5. An entry went to the shared journal, and later to its guest's own file.
With three archivers beside the hosts, that was 560 of the 900 MB/s that `dense --scale 0.5` wrote, and the load collapsed once the disk slowed.

## Options

| way | why not |
| --- | --- |
| Keep the journal's segments, and punch holes as guests' histories expire | S3, refills, parity and the scrubber all take files by name, and each would need a second way. |
| Close the journal so late that most entries are dead | It gains nothing with `--retention-hours`, and a short benchmark would flatter it. |
| Keep entries in memory for a second, and then write them to their own files | A site that is lost with its archivers' power would lose more than a quarter of a second. |
| Sync busy guests' files within the journal's commit | It is the simplest. But a call would wait for up to forty syncs of other guests. |
| **Sync each large batch in its own file, on another thread, and then tell the journal where it lies** | Chosen. |

The catalog takes a batch at once, and only its record in the journal waits. Whatever cannot wait has the batch written to the journal after all: another kind of change, an answer to a controller, or a gateway's word that a call is held.
So the slow path is the old design, and no order of events is new to the rest of the archiver.

A restart reads such batches back into memory, and does not append to their file. A torn record may have used the next nonce already.

A batch counts as large from 32 KiB. Its own write costs about two more sectors and a sync, so in bytes the two ways meet at about 16 KiB. That limit was reckoned, and not tuned.

## What each step gave

`dense --scale 0.5` for 30 s, on a quiet machine with one disk. One run each, with every write recorded by a preloaded library.

| | three archivers write, MB/s | a host's commit in the worst 3 s: p50, p99, ms | a reply's p99, ms |
| --- | --- | --- | --- |
| Before | 560, until they fell behind | 3.5, 92 | 1,329 |
| Written once, in batches of 256 KiB | 296 | 2.0, 6.9 | 37 |

The whole of `dense`, at 200,000 a second, still failed with that code, in its one run. Its commits stayed under 20 ms at the p99, and we did not look for the cause.

**The wrong guess** was that half the writes would be half the CPU. Archivers, controller and etcd took 14.7 µs a reply, against 13.8. The second write had been cheap, and each batch now cost two syncs and several wakings.

So batches became 1 MiB, a record is put together in the buffer that encrypts it, and the heap keeps its freed pages. On a busy machine one archiver then took 1.7 to 2.1 µs a request, where it had taken 3.7. Those three were not measured apart.
The gateway's own limit of 32 KiB dated from when it compressed. A link already sends a long frame in slices.

Of what is left, a fifth is three copies, a sixth is sleeping and waking for each slice of 64 KiB, an eighth is the socket, and a quarter is the disk's system calls. We reckon the limit at about 1 µs: one read, two passes of AES-GCM and one write.

A second reader found that a restart needs room for the filed batches again, which the first version did not keep.

## Sending less

On separate machines a gateway's link was the limit: it sends each entry six times. Neither of these was built, so the figures are estimates.

| option | bytes | why not |
| --- | --- | --- |
| A fixed dictionary of headers, and the key sent once | A fifth off a request of 950 | Each host must expand the batch, which costs about what it saves. About 2% of a reply's CPU would be gained. |
| Leave out the headers that the last request had too | A third off | A proxy's connection mixes clients, so lengths would tell how alike they are. |
| One archiver passes the log on to the others | A third off the gateway's link | The same CPU in all, and a slow archiver would delay calls. |

## Batches of 1 MiB were a mistake

They were chosen by the archiver's CPU alone. At full size they took the p99 of `busy` from 23 ms to 86 and more. We then turned each recent change off in turn, in three rounds of 8 s on a quiet machine with one disk.

| `busy --scale 0.5` | p99, ms | slips | requests that missed their tick |
| --- | --- | --- | --- |
| Entries leave at 1 MiB | 55, 56, 55 | 185 to 208 | 8 to 13% |
| That, with no short turns on one thread | 38, 197, 55 | 152 to 244 | 4 to 17% |
| That, with guests that do not wait for a tick's other frames | 54, 87, 56 | 196 to 215 | 7 to 15% |
| At 256 KiB, without either of those | 31, 35, 30 | 69 to 101 | 0.5 to 1.2% |
| **At 128 KiB** | 29, 23, 23 | 17 to 57 | 0.1 to 0.3% |
| At 128 KiB, and written twice | 47 (a core was stolen), 23, 23 | 6 to 52 | 0 to 0.8% |
| No archivers | 23, 23, 23 | 0 to 2 | none |

So entries leave at 128 KiB. The gateways' CPU also fell, from 37 µs a reply to 32. Writing once still costs slips, since it needs a third more flushes, but it saves 190 MB/s of 710.

Three more rounds, of 10 or 12 s, tried two further changes on top of that. Neither is kept yet.

| | `uneven`: p99, ms | slips | `busy`: p99, ms |
| --- | --- | --- | --- |
| At 128 KiB | 22.7, 22.5, 22.7 | 80, 78, 85 | 26.6, 22.9, 30.3 |
| Only batches of 120 KiB are written once | 22.2, 22.2, 22.7 | 0, 0, 12 | |
| A period's batch leaves in parts of 256 KiB | 22.5, 22.5, 30.0 | 9, 238, 273 | |
| Both | 22.2, 22.2, 22.7 | 0, 1, 155 | 26.9, 23.2, 30.0 |

The second row looks like a gain, for 7% more bytes. `busy` still misses in two runs of three, so on a shared disk the syncs of each guest's file cost more than they seemed to.

## Two files at a time

`busy` and `uneven` still had a p99 of 25 to 31 ms, where 0.3.0 had 23. Each row below is runs of 10 s on a machine with one disk, in turn with the rows near it. Brackets mark a run that lost half a core or more to the hypervisor. From the third row on, only batches of 120 KiB or more are filed, unless the row names another size.

| | `busy`: p99, ms | slips | `uneven`: p99, ms | slips |
| --- | --- | --- | --- | --- |
| Batches of 32 KiB are filed | (51), 37 | 135, 101 | 29 | 348 |
| None is filed | 24, 23, (24), 23, 23 | 1 to 17 | 24 | 130 |
| Only batches of 120 KiB | (52), 26, 23, 29, 23, 24, 29, 23 | 6 to 153 | 23, 26, 23, 23, 22, 23, 23 | 0 to 160 |
| A file gathers for 60 ms | (31), 290, 38 | 108 to 196 | 23, 22, 23 | 0 to 39 |
| A file gathers for 150 ms | (84), 55, 86 | 236 to 279 | 23, 23, 23 | 72 to 91 |
| Entries leave at 64 KiB, and are filed from 60 | 23, 28, 29 | 34 to 48 | | |
| One file is synced at a time | 23, 23, 23 | 2 to 7 | 22, 22, 23 | 0 to 21 |
| That, with batches of 32 KiB | | | 23, 22, 23 | 0 to 3 |
| **Two files at a time** | 23, 23, 23 | 0 to 3 | 23, 22, 22 | 1 to 10 |

**The wrong guess** was that the number of syncs hurt. Gathering for 150 ms took two fifths of the flushes away, and gave the worst tail. One file at a time has half as many flushes again, and a clean tail.

What hurts is the bytes that are on their way to the disk at one moment. Busy guests' batches arrive together, and each of three archivers wrote four at once, so a host's commit could stand behind twelve writes. The journal never did that, because it has one write at a time.

So an archiver now syncs two files at a time, which costs it 1 µs less for a reply than one at a time does. It files only batches of 120 KiB, which saves 6 µs on `uneven` and writes 5% more. Filing nothing would have deleted the mechanism, but `busy` then writes 710 MB/s in place of 530.

The price is that an archiver on a slow disk of its own confirms busy guests' entries later, since they take turns. That was not measured.
