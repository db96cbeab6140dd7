# An old etcd forgot an upgrade that was under way

Script: `old-etcd-forgets-an-open-upgrade`, which was lost. The first test below stands for it. Found by: a tester.

**How it showed.** etcd was restored from a copy that was older than an upgrade's order, before the upgrade had ended. The hosts took the old settings and deleted the new module.
The order was lost. If the log already had it, no replica could go on.

**Cause.** A host refused only settings of [a lower revision](an-old-etcd-undid-upgrades.md), and an order raises none. The leader took an order back only if it happened to ask before the host was given a later epoch.
An upgrade that had been undone was forgotten in the same way, although a replica that replays its log needs that module too.

**Mend.** A host refuses settings that do not tell of every upgrade that its own do: each must be there as the same order, or be counted as over.
For that the number of the last upgrade that ended stays in the settings, as an entry among the retired modules that names the guest's own.
The leader takes the order back from the hosts. If it cannot go on, the leader counts it as over, but only once two seats have been up for 3 s and show no sign of it.
An order that the old etcd has given meanwhile is withdrawn only on the word of two seats. A rebuild counts an order that it drops as over, and gets back one that it missed.

**Tests.** `WithAnUpgradeUnderWay` in `test_old_etcd.py`, and `AnOpenOrder.*` in `unit.controller`.

**Cost.** Such a guest waits for one more question to its hosts, or for 3 s if the order is given up. Hosts apply the rule only from format 3, since an older leader keeps no count.
