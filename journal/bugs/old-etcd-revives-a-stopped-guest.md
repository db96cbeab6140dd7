# A stopped guest served again

Scripts: `old-etcd-revives-a-stopped-guest`, `rebuild-revives-a-stopped-guest`, K31

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** A guest that was stopped while its hosts were off confirmed a new payment.

**Cause.** Only the hosts' tombstones told of a stop, and those were in etcd.

**Mend.** `RecordedStops` writes a record that [outlasts etcd](../what-is-withdrawn-stays-withdrawn.md). Such a guest is suspended, or refused by a rebuild, unless forced.

**Test.** `cluster.witnesses`

**Cost.** One more write for each stop, and up to 32 KiB for each tenant.
