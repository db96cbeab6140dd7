# A ledger that was set aside was forgotten by other commands

Scripts: `undone-replace-shares-three-hosts`, `undo-brings-back-a-ledger-without-hosts`, `stop-deletes-a-set-aside-ledger`, `failback-hides-a-guest-from-site-restore`

Found by: a model that tested the fixes of restores.

**How it showed.** The ledger came back on hosts that another guest had taken, or that had been retired. A plain stop of its successor deleted it. Besides, `restore --site` left out a guest that had gone back to its first site.

**Cause.** Only the restore knew of a guest that was set aside. A site's mark on another's guest counted for good.

**Mend.** Its pairs of hosts and its disk are reserved. It comes back only while most of its hosts are up, and a stop needs `--force`. Its replicas count on their hosts, so a drain waits, and `revoke` and `forget` need `--force` to give up a quorum of its seats. Only a later site's mark counts. A second failover to the same etcd still strikes the guest off.

**Test.** `cluster.replaced_ledgers` for the stop, the drain and `forget`, and `cluster.former_sites`. The first script has none.

**Cost.** The order of sites rests on the archivers' calendars.
