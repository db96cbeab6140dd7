# Churn filled the register, and slowed every start and election

Scripts: `aged-site-cannot-be-restored`, `held-names-keep-a-withdrawn-token-working`, `held-names-keep-a-revocation-waiting`

Found by: a model's test of an aged cluster of 0.3.0, and a reading of the register that replaced its records.

**How it showed.** A site with 64 MiB of records could not be restored, and an old etcd got a revocation back only after all held names. With the register, the cluster instead refused all new guests at 32 MiB, which is under a day of churn among 200 tenants.

**Cause.** Each stop left three keys, which were bounded only for each tenant. Messages carried all of them at once.

**Fix.** Old records are packed in pages, copies are compared by digests and sent in pieces, and revocations are written back first. See [the design](../the-register-under-churn.md).

**Tests.** `AnAgedRegister.*`, `PackedRecords.*` and `RegisterPatch.*`. Half of the seeds of the story `going-back` pack each stop at once.

**Cost.** A copy that differs takes one more round trip. A damaged page is not named in `tercet status`. The leader writes it again, from its own copy or the archivers'.
