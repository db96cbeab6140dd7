# A feed of commits

## The problem

A tenant could not query or export its ledger. A settlement report over 219,000 lines took 10.6 s in a guest and 72 ms in PostgreSQL, and 8 of 8 totals were wrong beside transfers.

## Where the backlog lives

| option | result |
| --- | --- |
| A webhook for each commit, in the store's outbox | Rejected on paper. Webhooks come in any order, each takes 100 µs of the pace of calls, and the backlog would take the room of payments. |
| Only the set of changed keys, whose values are read when a batch leaves | Rejected on paper. Undoing is free, and busy keys take no room. But the receiver sees no commits, and its copy is never whole while it is over a batch behind. |
| The commits, in the engine's core | Built first. With the receiver down at 1,000 payments a second, the p99 rose from 25 to 119 ms in one run on a busy machine. Every checkpoint, each 4 s, encoded and hashed the whole backlog twice, on all three replicas at once. |
| **The commits, in a ring of paged memory** | A checkpoint costs what changed since the last. A test holds it to that. |

## Undoing

A crash or a failed upgrade takes commits back, through savepoints that can nest. The feed takes no part in that. The store's page 0 has the number and the time of its last commit, which are undone with the rest, and the backlog drops its entries until the marks agree. If they never do, the program has deleted or replaced the file, and that is a gap.
Every store of format 6 writes those 16 bytes, uncharged, to a page that it has just written. Writing them only with a feed would have made the feed one more setting that a replay must find as it was.

A commit is charged when it is sent, and not when it is made, since a replay does not run the feed.

## What review and the simulator found

- Batches were first told apart by number alone. After a forced recovery a guest goes back under its own id, so new batches had old numbers, and a receiver dropped them as repeats and stayed wrong. Each batch now has a hash that covers the one before.
- An idle feed then still said "current" until its next commit. It now sends an empty batch each minute.
- Sending a batch made any request in hand final, as a webhook does. So adding a feed could turn a contained crash into a halt. Now only a request that has committed is made final.
- `tercet stop --backup` waited 29 s for a receiver that hung, and refused payments meanwhile. A gateway now leaves the feed's call out of a guest's open work, and out of a fork's review, which a long copy would have kept from ending.
- 10 of the first 24 seeds of `drawn-programs` diverged. The digest of an idle core left out fields that its snapshot had. No unit test had scrubbed a replica with a feed.

## Numbers

[The manual](../docs/feed.md#what-it-costs) has the worst of three runs on a quiet machine. The runs hardly differed, except at 4,000 payments a second: there the replies' p99 was 28, 23 and 24 ms with no feed, and 27, 32 and 32 ms with one. A batch is then near its largest, and takes about 3 ms of the guest's clock, which is the likely cause.
With the backlog in paged memory and the receiver down until there was a gap, the p99 was 22 ms in all three runs, and the slowest reply 30 ms. The first design was not run on the quiet machine, so some of its 119 ms may have been noise.

A first copy of large values moved 3.9 MB a second. One of small values moved 17,000 keys a second, which includes the time that PostgreSQL took to replace its table. Neither was run with a store on disk.

## What stands in the way

One batch is under way at a time, which keeps a receiver to four rules. So a feed carries 256 KiB of JSON for each round trip, whatever the hardware. Larger batches would put off requests for longer, since an output costs 16 ns a byte of the guest's clock, and a full one takes 4 ms already. Several batches at once would need a receiver that reorders them.
