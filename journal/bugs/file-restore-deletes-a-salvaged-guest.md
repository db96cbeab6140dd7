# A restore of any file deleted a guest amid its forced recovery

Found by: a model's outside test, on the way to 0.4.0.

**How it showed.** `recover --force` was interrupted while the hosts had the only copy. The operator restored last night's backup under the same name, which deleted three acknowledged payments.

**Cause.** Every restore of a file by the operator replaced a guest under `Hold::kSalvage`. That was meant only for the backup that the recovery makes.

**Fix.** A backup that is made under that hold names the guest's instance, and only such a backup replaces it.

**Test.** `test_an_earlier_backup_does_not_replace_a_guest_whose_recovery_was_interrupted`
