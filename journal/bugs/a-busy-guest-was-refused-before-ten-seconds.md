# A busy guest was refused before its archivers' 10 s were over

Found by: the work on 0.4.0, which listed it as a known issue.

**How it showed.** While most archivers were down, a guest that took in 15 MB a second got 503 after 4.4 s. The promise is 10 s.

**Cause.** The window on what awaited the archive was never wider than 64 MiB, so that the log would fit the 96 MiB that a gateway kept for an archiver.

**Fix.** No number of bytes refuses a request any more. Beside those 96 MiB, a gateway keeps what a quorum lacks, up to 10 s of the guest's `--bandwidth-mib`. If the log passes even that, the archivers start again from a snapshot.

**Cost.** In an outage a gateway may keep 256 MiB for a guest with the default bandwidth. For all its guests together it keeps about what it takes in within 10 s.

**Test.** `SlowArchive.AGuestNearItsBandwidthIsServedForTenSecondsOfSilenceAndLosesNoLog`.
