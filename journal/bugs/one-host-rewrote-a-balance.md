# One host rewrote a balance

Script: `one-host-rewrites-a-balance`

Found by: the audit of commit 9f02c04a

## How it showed

An intruder with one host's disk changed a balance in its snapshot to 999,999,999,999, and kept the state's hash. When another seat was lost, the newcomer took that snapshot. Two replicas then agreed, clients were told the false balance,
and the honest seat was rebuilt to match. A backup was made by one host, and was not checked at all.

## The cause

The hash was XXH3 under a secret, added up over the pages. That holds against a tenant. But every seat knows the secret, and then a collision needs no search.

## The mend

- From format 3 on, a checkpoint's hash is a tree of SHA-256 (`guest/memory/page_tree.h`), and only its root is cut to 128 bits. It travels where the old one did, so the vote, the MAC, the log and the snapshot file are as they were.
  A newcomer or a standby checks it alone, so one supplier is still enough.
- Whether a page has changed is judged by SHA-256 too. XXH3 remains for rereading memory, and for checkpoints of older formats.
- Old snapshots must stay readable, so a restore accepts either kind of hash, and a forger could claim the old kind. The follower therefore runs such a replica only if its checkpoint's entry, which comes from the gateway, is of an old format.
  If not, it asks the next supplier. Once two seats have a snapshot of format 3, the gateway orders no older one.
- A backup is no snapshot, so the agreed hash says nothing of its bytes. Every voting seat now makes it. One sends it, and it stands only if another gives the same SHA-256.

## The tests

- The simulator's `forged-state`, in which a supplier makes the same collision.
- `Restorer.TakesAForgedStateOnlyUnderTheOldHashAndThenSaysSo`, `FollowerOnAWeakHash.*` and `PagedMemory.AChangeThatKeepsThePagesDigest*`.
- `tests/cluster/test_false_backups.py`.

## The cost

Format 3. SHA-256 of each changed page at each checkpoint, and of each page at a restore: 2.5 µs a page where the processor has instructions for it, so 40 ms more to restore 64 MiB. Each page takes 32 bytes more. A backup costs three hosts what it cost one.
A guest that writes to thousands of pages for each request [was at first slowed much further](scattered-writes-cut-a-guests-speed.md) than before.
