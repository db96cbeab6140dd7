# A dead host's report keeps a discarded original

Script: `dead-host-keeps-a-discarded-original`

Found by: a model's check of the mends. It is still open.

**How it showed.** A host died for good amid a large ledger's `restore --replace`, which succeeded. Then `drain`, `forget` and `revoke` refused that host for keeping what "may be the last copy". After a later stop, `restore --from-archive` was refused too, and advised a `rebuild` that found nothing. No data is lost. `forget --force` clears it, and so does the host's return. A build of format 4 does not have it.

**Cause.** Hosts report an original that is set aside as kept. `KeptReplicas::on` and `KeptSpecs::weigh` leave it out only while it is set aside. Once it is discarded, a dead host never withdraws its report.

**Mend.** None was tried. Both could also leave out a replica for which etcd has that host's `stopped` tombstone. But plain stops and the quarantine write the same tombstone, so that would loosen the guards on last copies and on tenants' names for those too. It needs a check against old copies of etcd first.

**Test.** `test_a_host_that_died_amid_the_restore_is_forgotten_once_the_original_is_discarded`, an expected failure.

**Later.** [No ledger is set aside any more](../one-verdict-for-every-way-back.md#no-setting-aside).
