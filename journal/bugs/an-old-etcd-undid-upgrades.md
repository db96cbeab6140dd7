# An old etcd undid upgrades

Script: `old-etcd-brings-old-code-back`, `old-etcd-strands-an-upgraded-guest`, `old-etcd-spoils-a-later-rebuild module`. Found by: the audit of commit 9f02c04a, and the last by a tester of the operator's tools.

**How it showed.** etcd was put back from a copy that was older than an upgrade. The guest served on with its new code. But a change of one variable then brought the old code back,
one lost host paused it for good, and after a restart the hosts deleted the only copies of its module.

**Cause.** A host took any replica config of a later epoch, and wrote the old settings over its own. From then on only the running replicas knew of the upgrade.

**Mend.** A host refuses a config whose revision is lower than its own, and keeps the replica. The leader asks every host that keeps something for its configs (`controller/core/kept_specs.h`).
If a seat has later settings, [under a seal that covers them or with a second disk to agree](a-name-taken-in-a-rebuild.md), the leader writes those to etcd. It then reads from the seats any module that etcd lacks.

If etcd was lost in the very moment of an upgrade, no seat may have heard of its end. The leader then takes back the order, if a seat still has that and its module, and the replicas tell it the outcome.
An upgrade that is asked for meanwhile waits, or is withdrawn, and its command tries again on the restored settings. (At first it was refused, and the test failed whenever the hosts noticed the restore 0.3 s after the gateway.)
If after 15 s the gateway's report still shows that etcd is behind, an upgrade that names no module is refused.

**Tests.** The two tests in `test_old_etcd.py` on an upgrade since the copy, `LaterSettings.*`, and the simulator's story `etcd-older-than-upgrade`.

**Cost.** Such a guest waits for one more question to its hosts before it serves under the old etcd. If the leader is still of commit 9f02c04a, it waits until a newer one leads.
