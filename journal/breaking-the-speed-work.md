# Trying to break the work on speed and load

A model that wrote none of the code read the changes since 3d6a0040, and tried what looked weak. It ran real processes on three cores of a crowded machine, with 0.3.0 for comparison.
Most scenes ran once or twice. So a large difference means something, and a pass says little about rare races.

It found no lost data and no wrong answer. It found two ways to shut out a neighbour that 0.3.0 did not have, and two ways through the bystanders.

## What broke

| finding | cause | state |
| --- | --- | --- |
| A tenant on four of twelve bystanders passed 323 bits in 32 s, with no slip. Five seeds of ten gave over 128. | The other hosts answered just after the first look, so the tenant decided every look. | [Bystanders were not kept](bystanders.md). That page has each seed, and its patch has the story. |
| By reading: a tenant could have held all twelve bystanders, with guests behind another gateway. | The panel counted a tenant's hosts from the guests' records. In the same hour, the directory took other gateways' seats out of those. Each change was sound alone. | Mended by a census from the leader, which went with the bystanders. |
| A flood of one guest over HTTP/2, with only 60 new connections a second, shut out a neighbour's new clients. Of 60, 37 were answered within 5 s, at a median of 1,446 ms. On 0.3.0 all were, at 106 ms. | Each of the flood's connections shut the whole port until it had been earned. | Fixed: the port is never shut. All 60 are answered, at 114 ms. |
| Abandoned handshakes from 500 addresses, 12,000 a second, left another address 13 answers of 60. On 0.3.0 it had all. | With over 400 addresses to name, the kernel's filter dropped every dial. | Fixed: it names 400, and drops no other. All 60 are answered, at 70 ms. |
| A guest of 90 MiB with the default limits lost a seat after 15 s, and paused for 0.53 s. On 0.3.0 that took 0.03 s. | Its first snapshot was put off, and a standby comes only with that. | A trade-off, within the 2 s. [The promise](../docs/guarantees.md) now says so. |

The first attack came from reading the proof, which was right for one host. Its author's stories stalled all hosts alike, so they never asked what happens when the usual count lies on the ramp.

## What is as bad as on 0.3.0

In each, a neighbour's client dialled 60 times at a gateway with one core.

| storm | answered now | on 0.3.0 |
| --- | --- | --- |
| A flood over 1,500 pipelined connections of HTTP/1.1, and 60 dials a second, all from the neighbour's address | 35 in 5 s | 32 |
| 12,000 abandoned handshakes a second from 5,000 addresses | none in 4 s | none |

Every client was answered again right after the storm of handshakes. During the floods, a neighbour's kept connection lost no request. Its p90 was 36 and 48 ms, against 30 and 28 on 0.3.0.

## What held

| change | scene | result |
| --- | --- | --- |
| HTTP/2's pooled objects, bodies in place, and the record layer for clients | Twelve clients with up to 24 streams each sent bodies of up to 1.5 MB to two guests that echo them, by two gateways. They cut bodies, records and segments at random, padded frames, sent trailers, reset streams and dropped connections. They offered three ciphers, or no TLS. | Each of about 115,000 replies had its own request's method, target, headers and body. |
| The gateways' directory | A roll from 0.3.0 with three gateways, in which the lead went from the old release to the new and back. Then a paused gateway and a compaction, killed leaders, and a rebuild. Between the steps guests were moved, stopped, deployed again under their names and given new tokens. | After each step every gateway took each live token, refused each old one, and knew each stop. |
| The same | An etcd of format 5 was put back after the format had risen. | No gateway took an old token or served a stopped guest. Three guests of four had changed seats since the copy, and were kept unserved, as promised. |
| Edits of the agenda in a savepoint's journal | Each payment committed a webhook and a stored call. One to three requests in a hundred committed the same, and crashed. Six hosts were killed. | In 21,800 payments and 552 undone crashes, none was lost or doubled, nothing undone was sent, and no replica diverged. |
| HTTP/2 to partners | Two runs of 5,400 and 7,400 stored calls, to a bank that refused streams, reset them, fell silent, and retired and dropped connections. In each the guest moved three times, and lost a gateway. | No card was charged twice, and none that ended as not sent was charged. |
| Put-off first snapshots, and the archive's cipher | Guests of 70 and 90 MiB lost a seat and a gateway, and then their site and one archiver, before any snapshot was stored. | They were restored, and none of the sampled replies had changed. |

A wrong alarm: the first run of that bank had twelve double charges. It had acted on streams beyond its own GOAWAY's last, and so had lied. **A partner that does that gets a call twice**, and no client can tell.

The fourth replica that [follows a lost seat](../docs/placement.md#as-a-precaution) changes a guest's seats again after a minute and after an hour. By reading, a copy of etcd so goes stale for more guests than before.

## Only read

- The archivers' word for a guest that has yet to start, and the rule for a lone archiver. Every way to a false word that we saw needs most of the archivers wiped, which no promise covers.
- The core thread's intake. No scene saturated a core thread, since the floods were stopped by a rate limit.
- Writing in the log's gaps, and the scrubber's pace. The clusters were in memory.
- The hosts' new encoder, log buffer and outbox, which every scene used.

Nothing ran under a sanitizer.
