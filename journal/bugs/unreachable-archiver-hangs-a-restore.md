# An archiver that hosts could not reach hung a restore

Script: none

Found by: a model that read the code of restores.

**How it showed.** The original was deleted, and its successor waited for ever for its state.

**Cause.** The leader gave a source up only if it did not answer the leader itself.

**Mend.** The `ModuleCourier` delivers the state in the rehearsal, with its time limit. If that fails, for a cut or a damaged file alike, another archiver replays, or the restore is refused. This replaces `BlobDownload`.

**Test.** `cluster.restore_sources`

**Cost.** The original pauses for 10 s, and two for each MiB of state, for each archiver that fails so.
