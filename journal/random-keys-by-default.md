# Random keys by default

## The problem

Payment SDKs send random idempotency keys, and each must be remembered for a day. A default guest had room for 5.3 million, which is 60 a second, and then refused payments. The aim was 1,000 a second by default (86 million keys) and 5,000 with one setting (432 million), at no cost to a quiet guest.

[A table on disk](a-ledger-larger-than-memory.md#keys) existed, but could not simply become the default. A guest that asked for it had four replicas and counted for 3 GiB from its first second. Each random key read a page and cost 40 µs of the guest's clock, where a whole payment costs 11.

## Options

The figures are arithmetic, for 86 million keys and then for 432 million. Reading a page means a system call, AES-XTS and SHA-256, and was guessed at 6 µs. A copy to a new seat runs at 200 MiB/s.

| | memory, bytes a key | disk | written for each key | a fresh key's look-up | a restore | a copy |
| --- | --- | --- | --- | --- | --- | --- |
| A. All in memory | 18, and 10 more in a checkpoint | 10, in the snapshot | 10 | 1 cache miss | Reads and indexes all: 2 s, 10 s | 4 s, 21 s |
| B. The table as it was, swept every 2 million keys | None | 14 | 640, 2,800 | 1 page | Nothing to read | 6 s, 29 s |
| C. Sealed generations of 4 million, each sorted, with a stored filter | 2.3 | 12 | 12 | 21 or 103 cache misses, and a page for 2 to 10% | Reads the filters: 0.3 s, 1.2 s | 5 s, 25 s |
| D. B's partitions, but a sweep only appends to each | 2 | 12 | 130 | 5 or 22 filters, side by side | Until the filters are rebuilt, 5 or 22 pages for each key | 5 s, 25 s |
| **E. B with a sweep that grows with the room, and a filter as a cache** | 0.9, and 22 for one key in 20 | 14 | 340 at either size | 2 cache misses, and a page for 5% | Nothing to read. Until the filters are rebuilt, 1 page for each key | 6 s, 29 s |

Snapshots hold only the root of the cold pages in B to E, and the keys that are still in memory.

A would have every quiet guest count for 2.7 GB more, or else grow by that much without warning.

C writes least, and was the first favourite. But format 5 must go on running B bit for bit, and B's backups must open for good, so C would have been a second table beside it, with its own sealing, expiry, export and checks of forged files. Its filters are not optional either: without them a look-up reads a hundred pages. D has the same weakness just when a replica has been restored and must catch up.

E changes no page's layout. Its 340 bytes are 0.3 MB/s at 1,000 a second and 1.7 MB/s at 5,000, which is less than those requests add to the log. C is the thing to build if that ever matters, as it may for an archive that keeps many hours, or copies to S3.

## What was built

**The disk is first used when memory is nearly full.** Up to 5 million keys a guest runs exactly as before.

**A round of the sweep is as long as memory has room for.** No key leaves memory until a sweep has gone round, so the first round must fit into the last sixteenth: 262,144 keys. That frees the rest, and later rounds take 4,194,304. A restore from a backup begins again in the same way. A guest that asks for more room keeps a twentieth of it in memory, so what a key writes does not grow with the room.

**Each page has a filter of 256 bytes**, which a host fills when it reads or writes that page. It is no part of the state. The guest pays 10 µs for each random key whether or not a page is read, so neither the disk nor the cache reaches its clock.

**The lists of keys that await the sweep are links**, at 4 bytes a key. The 65,536 vectors that they replace would have been filled with 5 million keys within one request, on all replicas at once. The links are made 256 at a time, before the first round begins.

**Placement counts the whole room once the first key goes to disk.** The replicas say so in their voted report of fills, and the leader keeps it in etcd. Counting by the size of the snapshot needed no new field, but could not tell keys from a ledger's blocks. The fourth replica comes by the old rule, at a snapshot of 64 MiB, which is long before.

**A false match** takes 80 equal bits of a keyed hash: 10^8 / 2^80, or 8 in 10^17, for each fresh key. It refuses that key with 410. Nothing can make a repeat look fresh.

## The settings

| option | why not |
| --- | --- |
| A default `--key-history` of 100 million | In format 5 that means the old table and four replicas, so every deployment during a roll would need translating. So would old commands, backups and archives, which all name 5,000,000. Rolled guests would gain nothing without an upgrade. |
| One `--key-rate`, from which `--key-limit` and `--key-history` follow | The neatest: 1,000 gives today's 300,000 replies and 5 million keys in memory. But it breaks every script and manifest that names the old flags, and 5,000 would also count 3 GB for replies. |
| The room is twenty times `--key-history` | A guest that asks for a small history, to be small, would go to disk at a page for each key. |
| **`--key-history` is what is reserved. From the default up, the room grows to 100 million** | Chosen. No stored value changes its meaning for the worse, and a guest of format 5 gains the room as its log takes format 6. |

So no setting was added, but none was removed either. Most tenants now need only `--key-lifetime`.

The default quota stays at 5,000,000. At 500 million, any tenant could make a controller hold an upload of 6 GB. Even so that bound rose from 2.0 to 3.6 GiB, since a default guest's backup must be restorable.

The room is 100 million and not 86.4, because keys expire in runs of 11 minutes, and 202s stop at 90%. For the first reason, the 432,000,000 that the manual used to name was 0.8% too few for 5,000 a second.

Tests set `GuestSpec::keys_in_memory`, which no command can, to reach the disk with a few keys.

## What it costs

`keys_benchmark` fills the real table, and sends payments of the example ledger through a whole replica, with a checkpoint every 10,000. The pages are in an encrypted file on tmpfs, so **no figure here includes a real disk**. Each is the thread's CPU time for one payment, in µs, on a machine that was busy with builds and lost up to 60% of its time to its hypervisor. The first two rows are three alternate runs, and the others one.

| keys in the table | random keys, before | after | UUIDv7s, before | after |
| --- | --- | --- | --- | --- |
| None | 6.0, 6.9, 6.2 | 6.2, 6.5, 6.3 | 6.4, 6.1, 6.1 | 6.3, 6.1, 6.2 |
| 3.6 million, an hour at 1,000 a second | 6.0, 6.1, 5.9 | 6.4, 6.2, 5.9 | 6.5, 6.1, 6.4 | 6.5, 6.3, 6.3 |
| 86.4 million | Refused by default. 34.6 with `--key-history 432000000` | 9.9 | 6.9 | 6.5 |
| 432 million | Not run | 13.4 | Not run | 6.3 |

Those are medians of turns. The mean, which includes collecting the file's free slots, was 10.5 and 13.9 for the full tables. The million payments during which the first round ran had a mean of 9.9 to 11.4, and their longest batch took 3, 6 and 20 ms.

| | 86.4 million | 432 million |
| --- | --- | --- |
| Cold pages, with their garbage | 1,468 MiB | 6,194 MiB |
| The rest of the snapshot | 76 MiB | 190 MiB |
| Written for each key | 345 bytes | 358 bytes |
| Restoring a replica from its own snapshot | 0.6 s | 2.4 s |
| The first million payments after that, with empty filters | 14 µs each | 24 µs each |

**So a full table is not free:** a random key adds about 3.5 µs to each replica at 86 million, and 7 at 432. At 1,000 a second that is a third of a percent of a core. The guess had been 2 µs. The larger table was measured 2 million keys after its restore, when some of its filters were still empty.

A profile at 20 million keys showed cache misses, and not pages, as the largest part: 5.5% of all samples in the filters, 4.3% in the sweep's links and 3.2% in its fingerprints. Four chains for each partition, and fetching a batch's filters together, were added for that. The gap between random keys and UUIDv7s then fell from 3.2 to 2.5 µs, in one noisy run each.

What stands in the way of more is the sweep's own reading and writing, of 0.16 pages a key, each of which is encrypted and hashed. Option C would remove most of that.

## On real processes

`benchmarks/replica/keys-failover` restores the guest with 86.4 million keys from a backup, sends 1,000 checked payments a second with random keys, and kills three of its hosts in turn. Seven hosts and one archiver shared three busy cores and tmpfs. The figures are of one run.

| | |
| --- | --- |
| The longest pause; the longest stall at the client | 0; 117 ms |
| Until there were four seats again | 25, 18 and 12 s |
| Old keys that got 410 afterwards | 200 of 200 |
| A host's peak memory | 724 MiB |
| A restore, until four seats; a backup of 1,013 MiB | 105 s; 57 s |

A second loss within those 12 to 25 s would pause the guest for the rest of the copy, as it would any large ledger.

`churn` and `dense` were repeated only at a tenth and a twentieth of their size, once each, on three cores with the generator late. No reply was wrong, lost or doubled. `churn` gave 1,659 replies per CPU-second with UUIDv7s and 1,553 with `--random-keys`, and `dense` 10,535 and 13,480. The noise is larger than any difference. Neither load gives one guest enough keys to reach the disk.

## What went wrong

- **`tercet restore` gave up on the first large table.** It allowed 30 s from when the hosts had their snapshots, but the guest takes no request until its archivers have copied the state too. The wait now grows with the snapshot.
- **Counting the growth made a guest irreparable.** Its replacement needed room for the whole table, so on hosts with small budgets any caller could have left it paused for good, with 5 million keys. The growth now counts against its hosts, but not in what a new replica must find. The price is that it can take a host over its budget.
- The leader first kept that fact only in memory, so a new leader would have forgotten it just while the guest's seats were down.

## Not done

The table never shrinks, so a guest that was busy once keeps its fourth replica and its disk. A backup's file holds 4 GiB of pages, which is about 300 million keys.
