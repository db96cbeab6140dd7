# Settings that came back too freely

Script: `old-etcd-leaves-an-upgrade-open-for-good`, `old-etcd-unrevokes-a-callers-token`. Found by: a tester of [that fix](an-old-etcd-undid-upgrades.md), and the first also by the simulator's `etcd-lost`, in 2 seeds of 2,000.

**How it showed.** An upgrade stayed open for good, and no later one could be ordered. And a callers' token that had been revoked under the old etcd worked again once the hosts were back.

**Cause.** The leader took a guest's settings back from its hosts whole. They could hold an order whose module no host had fetched. They also hold the token, which changes with no new revision.

**Mend.** An order comes back only if etcd or a host has its module, and not if a rebuild has judged it since. The token stays as etcd has it, which is what [the promise](../../docs/guarantees.md#9-an-old-copy-of-etcd-deletes-nothing) says.

**Tests.** `LaterSettings.BringBackAnUpgradeUnderWayOnlyIfItsModuleIsToBeHad` and `.DoNotBringBackACallersTokenThatWasRevokedMeanwhile`.

**Cost.** A token that an upgrade set after the copy was made must be set again, like any other. [One that is still under way keeps its token](upgrade-succeeds-without-its-token.md).
