# Stopped guests stalled the archivers

Scripts: `stopped-guests-stall-the-archivers`, `past-stops-swamp-the-archivers`

Found by: a model that aged a cluster by churn.

**How it showed.** After 12,000 stops, with nothing else going on, a ledger with `--archive all` slipped 14 times in 40 s. Its p99 went from 29 ms to 156 ms.

**Cause.** Reports of room, rounds between peers, closings and uploads each went through every stopped guest, most of them on the loop that confirms entries. Each closing also wrote the whole register.

**Fix.** Stopped guests leave the catalog in bundles, and the register in parts. See [the design](../an-archive-that-ages.md).

**Test.** `AgedArchive.*`, of which `AStopCostsNoMoreAfterTenThousandOthers` counts the work at two ages, `sim.stopped-guests-gather`, and `cluster.aged_s3`.

**Cost.** The catalog and two messages between peers have changed in format 6. A bundle that cannot be read keeps its archiver from starting, as a damaged catalog does.
