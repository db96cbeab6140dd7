# A ledger larger than memory

## The problem

All of `/data` was in memory, and 1 GiB at most. The script `ledger-is-full-in-minutes` filled that with 2.2 million payments of 300 bytes, which is seven minutes at 5,000 a second. The history of idempotency keys ended at 50 million, under three hours.
The script now reaches its six million. `tests/cluster/test_large_ledgers.py` has the project's own test of a full store that grows.

## What a read from the disk costs the guest

No guest may learn how busy a disk is. Two designs hide that. Only the first was built, so the second's column is reasoned, and not measured.

| | residency is replicated, and a miss has a fixed cost | the guest waits for a read as an event |
| --- | --- | --- |
| The wait | 100 µs, in which the guest does nothing else | If the read is an input with a median, a tick or two: 8 to 16 ms, for each level of a B-tree. If it comes after a fixed virtual delay, that delay. |
| Misses a second | 10,000, or 33,000 in batches | As many as the disk's queue takes |
| Programs | Unchanged | `read()`, SQLite and all four SDKs' transactions are synchronous. A transaction that waits needs conflicts and retries. |
| State | A table of 128 KiB | The same table, to know when to wait, and open reads in every snapshot, undo, upgrade and backup |
| A slow disk | A slow host | The same, if the delay is fixed |

The second wins only past 10,000 misses a second, and only for programs that are written for it. We took the first, with the part of the second that needs no waiting: one call that needs many blocks asks the disk for all, and pays 30 µs for each after the first.
The ordinary keys of a batch are asked for together in the same way.

The table is only a model. What a host really caches is its own affair, as with the model of the processor's caches. The table lies in cold pages itself, so undo, hashes and backups needed no code for it.
The host's own looks at the store, for its fill or its next timer, must not touch it, since they come at other moments on each replica.

## Where the pages lie

| option | why not |
| --- | --- |
| The snapshot's file as the backing store | It has 16 bytes in memory for each page, and the replica 57 more: 580 MiB at 32 GiB. Each snapshot walks its whole index. |
| Pages in place, with the snapshot as their journal | No allocator and no collection, but each page is written twice. A transfer needs old versions for minutes, and a false supplier would overwrite a sound state before its hash could be checked. |
| LMDB, RocksDB, LevelDB or SQLite, keyed by hash | LMDB maps its own files, so it fits neither the simulator's disk nor our encryption. A log-structured store rewrites each page many times. All need an index by hash, and still our own way to find what is unused. |
| **A hash tree whose nodes also list their children's slots** | Chosen. The tree that proves a page also finds it. The slots are not hashed, so each host has its own. |

Free slots are found by marking from the live roots, and not by counting. Versions are held by the stored snapshot, by checkpoints that await agreement, by a discarded replica that is still running, by exports, transfers and mends. Counts over all of those would have been the likeliest place to lose a page.
A mark reads 1 in 128 of the tree, and is due after an eighth has been written.

One thing was nearly missed. A node that is mended gets new slots for its children, while a running replica may have the old node in memory. A collection would then free slots that the replica later publishes. So no collection runs until each tree that may have such a node has written it out.

A guest cannot be stopped inside a host call, so a page that cannot be read is given as zeros, and the whole slice is dropped with its replica. To fetch it from a peer in mid-call would have needed fibres, in the simulator too.

The file system's table of owners had 8 bytes for each block, spread over one page in 70. Mounting, which every undone crash does twice, would have read 512 MiB at 32 GiB. Extents of 64 KiB in a dense table make that 4 MiB, which stay in memory.

## Keys

A hash table that takes each key at once rewrites a page and a node for 12 bytes: 40 MB/s at 5,000 a second. Bloom filters for 432 million keys would take over 400 MiB. So keys gather in the existing history, and a sweep rewrites one of 65,536 partitions for every 32 keys.
A full table then writes 0.7 pages for each key, side by side, and a search reads one.

## Measured

By `benchmarks/ledger/run.mjs`, with 5,000 payments and 1,000 uneven reads a second, on a quiet machine of 32 cores. All four replicas and the archiver shared one virtual disk. This was before the leak meter, machine code and fourth seats.

| | p99, in ms | a host's memory, in MiB |
| --- | --- | --- |
| 1,400 bytes each, at 1.1 and 2.3 GiB | 97 and 69 | 226 and 273 |
| 300 bytes each under random keys, at about 1 GiB, for two minutes | 91 and 64 | |
| On tmpfs, with ordinary idempotency keys and room for 432 million, for two minutes | 32 and 34 | 287 |

**So the aim of 25 ms was missed.** It needs each batch to end in its step's first 2 ms, which is 1.7 million instructions. Payments of 1,400 bytes take more than that.

The faults were run at 8.2 GiB, on tmpfs and four busy cores, with only 300 payments and 100 reads a second. No host had over 236 MiB.

| | |
| --- | --- |
| A host is killed | No answer took over 295 ms, against 274 before it: the bulk fill had made the guest slip. There were four replicas again after 46 s. |
| An upgrade | Under 1 s, with no refusal |
| 200 pages of one host rot | Two thirds were mended after 110 s, which is what the script waits for |
| Every process is killed | All was answered after 2.9 s |
| A restore from the archive | About three minutes. All 2,163,870 payments were read back. |

That restore's command failed though the guest was restored: its patience fell from ten minutes to 30 s once the hosts had their snapshots. The 30 s now count from then.

A `scan` of 100,000 rows took 0.6 s in Rust, 1.7 s in Go and 13 s in JavaScript. No other request took over 30 ms meanwhile.

## What is not done

A backup's file is built whole in memory, on a host and on a controller, so it stops at 4 GiB. It could carry the tree by `TreeCopy`.

Not measured: 5,000 payments a second beyond 2.3 GiB, any ledger of over 8.2 GiB, and whether a small guest's replies cost more than before. A neighbour's load on a disk was only simulated.

## The stories under `--cold`

Fifteen stories failed or hung when their guests had cold pages. In none was the product wrong.

| stories | why |
| --- | --- |
| `learner-starves`, `learner-stalls`, `learners-unreachable`, `dawdling-learner`, `dawdling-racer` | Such a guest has four seats, so one loss needs no learner. The first now loses two, and the others keep three seats. |
| `gateway-cut-from-the-spares`, `gateway-cut-from-one-seat`, `mended-gateway` | A gateway that reaches three of four seats keeps its guest. They now leave it two. |
| `dawdling-host`, and the same with a deaf gateway | They began before the fourth seat was taken. |
| `flip-before-a-write` | Its check restored a snapshot without the pages. |
| `rot-in-turn` | A replica that reads a rotten page is rebuilt, by design. Odd seeds spare the pages, and allow no rebuild. |
| `new-format`, `full-store`, `same-refusals` | The option overrode the quota or the speed that the story is about. |

`sim.cold-stories` tells all that `tests/sim/cold_stories.txt` lists. The long attacks on keys were not run to their ends with it, and the control of `key-in-a-rush` fails there.

## Details

A further cold block costs 25,000 instructions instead of 83,200 if it is read in the same call, or in a commit of eight writes or more.

A guest whose `--data-mib` was raised past 1,024 keeps in memory the blocks that it had.
