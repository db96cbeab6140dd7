# Mends that are designed and not built

These are for open bugs of [the README](../README.md#known-issues). Each is only reasoned. [Upgrades](work-that-an-upgrade-cannot-see.md) and [full stores](the-last-room.md) have their own entries.

| bug | design |
| --- | --- |
| `roll-wipes-a-stopped-guests-archive`, `rot-gathers-in-a-stopped-guests-archive` | Archivers ask each other for stopped successions, and copy the longest of a quorum of the roster. They scrub closed files, and refill those the same way. A roll waits for it. |
| `archivers-outage-widens-a-sites-loss` | `ArchiveFeed::blocks_replies` holds for every archived guest, unless its tenant declines. Many tests assume service meanwhile. |
| `s3-revives-a-stopped-guest-with-an-old-ledger` | A recorded stop closes the catalog, and the stop awaits its upload. |
| The only archiver's disk is lost as a successor starts | Delay the original's tombstones until the restore's record is deleted. |
| A stop while no archiver reaches etcd | `AskCaughtUp` fails while the watch stalls. |
| `continue-takes-one-file-twice`, after etcd's loss | Make final backups `LastingRecords`. Between clusters, only a mark in the file would do. |
| `released-fork-pays-a-jobs-later-steps-again` | The gateway knows the next wake from `ActivityForecast`. Refuse to release a fork that has held a call and will wake by itself, unless the tenant accepts that. |
| A deployment before a rebuild, with no controller's disk | A host that is turned away writes a key before it exits, and `Rebuilder::is_needed` reads it. |
| A stale ledger serves until a witness is up | After all seats have restarted, hold the epoch until each archiver has published what it remembers. |
| K3 | Build a seat from an archiver. |
| `rewritten-ledger-stops-all-its-hosts`, on archivers and suppliers | Give archivers a `ColdBudget`. Restart a copy from the newest version when its supplier is full. |
