# Mends that are designed and not built

These are for open bugs among [the known issues](../docs/known-issues.md). Each is only reasoned. [Upgrades](work-that-an-upgrade-cannot-see.md) and [full stores](the-last-room.md) have their own entries.

| bug | design |
| --- | --- |
| `archivers-outage-widens-a-sites-loss` | `ArchiveFeed::blocks_replies` holds for every archived guest, unless its tenant declines. Many tests assume service meanwhile. |
| A stale ledger serves until a witness is up | After all seats have restarted, hold the epoch until each archiver has published what it remembers. |
| K3 | Build a seat from an archiver. |
| `rewritten-ledger-stops-all-its-hosts`, on archivers and suppliers | Give archivers a `ColdBudget`. Restart a copy from the newest version when its supplier is full. |
