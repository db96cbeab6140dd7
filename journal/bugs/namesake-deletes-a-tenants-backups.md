# A new guest pushed out the backups of a tenant's stopped one

Script: `namesake-deletes-a-tenants-backups`

Found by: a model's outside check of the archive.

**How it showed.** K10. Scheduled backups of a namesake deleted every backup of a ledger.

**Cause.** Tenants are not told ids, so their folders went by names alone.

**Mend.** The status has an `instance`, a hash of the guest's id and seed, which names the folder. With a leader that gives none, nothing is deleted.

**Test.** `test_a_tenants_new_guest_pushes_out_no_backup_of_its_namesake`

**Cost.** Tenants' folders get new names, and the old ones stay.
