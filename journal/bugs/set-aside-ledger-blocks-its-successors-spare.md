# A ledger that was set aside kept its successor off the spare host

Script: `set-aside-ledger-blocks-its-successors-spare`

Found by: a model's outside check of restores.

**How it showed.** One host of four died during `restore --replace`. The ledger gave 503 for as long as that host was down.

**Cause.** An earlier mend reserved every pair of the original's hosts, and lent them only to the successor's first placement.

**Mend.** They are lent to each search for one of its seats, with their slots. The disk stays reserved, since the original's pages are still on it. So a spare with room for one copy only still leaves the restore waiting for the dead host (`set-aside-ledgers-disk-blocks-the-spare`, open, in `cluster.open_restore`). An untried mend is to undo a restore whose seat has long had no host.

**Test.** `test_a_successor_whose_host_dies_takes_the_originals_fourth`

**Cost.** None.

**Later.** [No ledger is set aside any more](../one-verdict-for-every-way-back.md#no-setting-aside).
