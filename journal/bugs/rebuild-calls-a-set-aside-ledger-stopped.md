# A rebuild called a ledger that was set aside "probably stopped"

Found by: a model's outside check of restores.

**How it showed.** etcd was lost during a large ledger's `restore --replace`. The rebuild refused both guests. It offered to discard the sound original, and advised deploying the successor again.

**Cause.** Only etcd records that a ledger is set aside. On the disks it looks like any guest whose name a later one has.

**Mend.** Only the advice: for a large ledger it names both cases, and the way back. The rebuild does not choose the original by itself, since the successor may have served on other hosts.

**Test.** `test_a_rebuild_says_how_to_keep_the_original`, which follows the advice.

**Cost.** None.

**Later.** [No ledger is set aside any more](../one-verdict-for-every-way-back.md#no-setting-aside).
