# A refused upgrade and a crash lost confirmed commits

Script: `refused-upgrade-loses-a-payment`

Found by: the audit of commit 9f02c04a.

**How it showed.** Payments alternated with requests that crash the guest. An upgrade with a mistyped limit was refused meanwhile. Payments that had been confirmed were then missing from the store.

**The cause.** A refusal emits two outputs, and the running process is charged for them. The savepoint's journal had no record of that. So after a later crash, requests that had been answered were replayed on another clock, and could write something else.

It had two relatives. A replay that failed left the files as they were at the savepoint, and a restart or `--force` went on from those. And on that path the engine looked for an open request where there was none.

**The mend.** From format 3 on, a refusal ends the journal, and so does the step to that format. Before files are rolled back for a replay, their pages are copied aside. If the replay fails they are put back, and the crash counts as one that cannot be undone:
its request gets 502, and the guest is held or restarted with every commit. The third is mended in every format.

**The tests.** `Upgrade.ThatIsRefusedChangesNoAnsweredRequestInALaterReplay`, `Upgrade.AReplayThatFailsLeavesTheFilesAsTheyWereAtTheCrash` and `Upgrade.InTheSecondFormatAReplayThatFailsLeavesNoOrphanToAnswer`. The last takes the path on which an empty optional was read.

**The cost.** A crash copies the pages of files that were written since its savepoint once more, for as long as the replay takes. A guest has the first two mends only once its cluster is in format 3.
