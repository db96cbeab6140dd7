# Revocations that passed no guard

Found by: a model's reading of the code.

**How it showed.** Two of three archivers could be revoked without `--force`. With one of three controllers down, revoking the other two at once left no leader. The history did not show `--force`.

**Cause.** `RemovalGuard` knew only seats. It asked for another controller only when the leader was revoked, though a revoked leader leads until etcd has the record.

**Mend.** Archivers that are revoked or silent may not be a quorum of their set. Each controller's revocation needs another that is up and not revoked. `forget` needs no guard for archivers: it deletes nothing, and one that is alive registers again.

**Test.** `Revoke` in `cluster.destructive_commands`

**Cost.** To revoke an only archiver takes `--force`.
