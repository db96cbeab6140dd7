# An old or lost etcd let a revoked tenant or node back in

Scripts: `old-etcd-revives-a-tenants-withdrawn-token`, `site-restore-revives-a-revoked-token`, `rebuild-lets-a-revoked-host-back-in`, K70

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** A withdrawn token fetched a backup, and a revoked host was given a replica.

**Cause.** Only etcd knew, and copies of a record could not be ordered.

**Mend.** `LastingRecords`. See [the design](../what-is-withdrawn-stays-withdrawn.md).

**Test.** `cluster.withdrawn`

**Cost.** A revoked tenant's record stays in etcd. A controller has one more file.
