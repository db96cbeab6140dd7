# A rolling upgrade ended scheduled backups

Script: `rolling-upgrade-ends-scheduled-backups`

Found by: a tester of the operator's tools.

**How it showed.** An operator followed [the steps](../../docs/rolling-upgrades.md#the-steps) from commit 9f02c04a. A `tercet backup --all --every` of that commit ran on, on a machine that is no node. Once the format had risen it wrote no backup in any of six rounds, and said so only on stderr. Its older backups were kept.

**The cause.** The command checks what it has downloaded, and rightly refuses a format that it cannot read. The steps named only the nodes.

**The mend.** The steps now begin with the machines that make backups. The tester confirmed that the new command backs up a cluster of 9f02c04a, and that the old one restores those files.
No code can mend a command that is already running, unless the cluster went on making backups in format 2, which has no room for the keys of timers.

**The test.** None: the mend is in the steps.

**The cost.** One more step.
