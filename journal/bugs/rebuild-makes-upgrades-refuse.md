# A rebuild made upgrades refuse

Script: `rebuild-makes-upgrades-refuse`. Found by: a tester of [that mend](two-gaps-around-an-open-upgrade.md).

**How it showed.** Two upgrades were undone, and etcd was lost and rebuilt. A change of settings alone was then refused, as if the guest ran a later revision than etcd knew.

**Cause.** Only etcd counted the upgrades that were undone, so after a rebuild the first of the two might have taken over.

**Mend.** The leader goes by [the count that the settings now keep](old-etcd-forgets-an-open-upgrade.md), which the disks have too.

**Test.** `Rebuild.LeavesAGuestWhoseLastTwoUpgrades*`.

**Cost.** None. If a leader of commit 9f02c04a saw those upgrades undone, the next must still name its module.
