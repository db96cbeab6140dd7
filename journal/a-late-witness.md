# A late witness

**Problem.** etcd and the controllers are put back from an old copy. The hosts that are up were replaced while they were off, and hold a stale ledger. Every node that knows of that is down. The ledger then serves until one of them is up (K31).

Each disk that is up is just as it would be after a power cut at the moment of the copy, in which those other nodes had died. The documents promise service after such a cut. No rule can serve in one case and wait in the other.

| option | outcome |
| --- | --- |
| After a cold start, wait for most archivers | It closes the case, and ends service after a power cut that takes an only archiver. Not built. |
| Wait for them for some seconds | It closes only a race at boot, and delays every cold start with a dead node. Not built. |
| Have every rebuild wait for them | `AfterARebuild`, in `cluster.unknown_archivers`, demands service without them. |
| Have a rebuild wait if a seat is lost | Chosen. An operator is at hand, and that is the case in which the disks prove least. |
