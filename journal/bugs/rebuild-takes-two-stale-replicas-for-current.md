# A stale ledger served, though an archiver knew better

Scripts: `rebuild-takes-two-stale-replicas-for-current`, `rebuild-serves-an-abandoned-namesake`, `restored-control-machine-serves-an-old-ledger`, K9

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** After etcd and the controller were lost or restored together, the guest answered with 1 of 11 payments.

**Cause.** Only controllers remembered where a guest lives, and a rebuild asked only the leader.

**Mend.** Archivers keep the same `LineageMemory`. While guests may be missing, each such node tells etcd all that it remembers, and a rebuild weighs it all. With no such disk left, or none up, nothing can show it.

**Test.** `cluster.witnesses`

**Cost.** An archiver parses guests' records, and has one more file.
