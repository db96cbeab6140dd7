# Prepare a restore, then commit

A restore from the archive deleted or sealed the original before anybody had asked whether its successor could start. Five reproductions ended with no guest, or with one that did not serve.

Only the last option was built. The others were reasoned, and nothing was timed.

| option | verdict |
| --- | --- |
| Check the listed guest's settings first | `--until` may bring other settings, and a lost site lists no guest. |
| Swap the records, and let archivers seal when they see that | An original on another site could call between the replay and the seal. |
| Seal and then swap, with no record | A leader that dies between the two leaves a halted original. |
| Replay, rehearse the deployment, record, seal, swap | Chosen. `archive_restorer.h` lists the steps. |

The rehearsal is the deployment itself, ended one step early, so the two cannot disagree. It reserves no room. If a host fails just after it, the original stays paused while the restore is tried again.

`Stopper::hold` replaces the callback that a stop made before its deletion.

At first the hosts fetched the state after the swap, so the only archiver's disk was then the only copy. So the state is now delivered before the swap.

Cold pages cannot be: they go into a replica's own file, under its key. A large ledger's original is set aside instead. Its hosts lose their configs, get no tombstone, and its stop is not yet recorded. A seal is never taken back, so if the restore is undone the original takes the generation of its successor. That is safe only while the successor is fresh.

To tell that hosts cannot reach their source, stalled seats were tried first. But a gateway calls no seat stalled until one is ready. So the hosts say it themselves.
