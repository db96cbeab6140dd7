# Losing etcd halfway through an upgrade shut the old hosts out

Script: `lost-etcd-raises-the-format`. Found by: a tester of the operator's tools.

**How it showed.** The controller and the gateway had the new release, and the hosts the old, when etcd was lost. The cluster took the new format before `tercet rebuild` had run. Every host then exited, and the rebuild waited for them.

**Cause.** The format rises when all registered nodes know it. Hosts may not register in an empty etcd until a rebuild begins, so only the new nodes counted.

**Mended.** In an etcd that has never listed a guest, the format does not rise while no host is registered or a rebuild is open. If a new host has joined first and raised it, opening a rebuild takes it back, since no guest has used it.
It rises as usual once the guests are back, or [before one is deployed](restore-after-a-refused-rebuild.md). A host of the old release that comes only after that is like a forgotten one, and needs the new release.

**Test.** `HalfwayThroughAnUpgrade` in `cluster.rebuild`. `RebuildOfAnEmptyEtcd` in `unit.controller` has the hosts that join first. **Cost.** A new cluster takes its format up to a second later.
