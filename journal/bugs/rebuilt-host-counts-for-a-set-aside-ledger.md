# A forgotten host that returns empty counts for a ledger that is set aside

Script: `rebuilt-host-counts-for-a-set-aside-ledger`

Found by: a model's check of [the guard of such ledgers](undone-replace-shares-three-hosts.md). It is no regression: 0.2.0 kept no original.

**How it showed.** Amid a large ledger's `restore --replace`, one host was forgotten, and came back on an empty disk. `forget` then took a second with no `--force`. Once that was wiped and the only archiver lost, the restore was undone, and the original gave 503.

**Cause.** By reading: `ClusterState::forget_host` marks a seat as forgotten only in listed guests.

**Mend.** Open, and none was tried. It should mark those that are set aside too, and `find_undoable` should leave such seats out.

**Test.** None but the script.

**Later.** [No ledger is set aside any more](../one-verdict-for-every-way-back.md#no-setting-aside).
