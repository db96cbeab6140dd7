# A name taken in a rebuild

Script: `one-host-takes-a-name-in-a-rebuild`, `old-etcd-spoils-a-later-rebuild`. Found by: the audit of commit 9f02c04a, and the second by a tester of the operator's tools.

**How it showed.** An intruder renamed its own guest on one host's disk. After `tercet rebuild`, another tenant's callers reached that guest, with their tokens.
With no intruder: a former seat was started under an old etcd, and the rebuild then refused three intact disks. With `--force` it kept 1 payment of 21.

**Cause.** The rebuild took the config with the highest epoch and version on any disk. It checked no seal, and the seal covered neither the settings nor the seats.

**Mend.** Since format 3 a seal has a second half that covers the whole config, and each guest is sealed anew when it takes that format. `controller/core/testimony.h` weighs what the hosts say before the proof sees it,
by [these rules](../../docs/backups.md#rebuilding-without-etcd). An intruder may have kept a config with the older seal, so that is never enough alone.
A forged guest no longer raises the last guest id, and a forged notice can neither seat a host twice nor use up the epochs.

**Tests.** `Seals/Forgery.*`, with both kinds of seal, and `Rebuild.AFormerSeatWithTheHighestEpoch*`.

**Cost.** A format, and one SHA-256 of a guest's settings whenever its configs are written. From disks of format 2, a guest with one replica needs `--force`.
