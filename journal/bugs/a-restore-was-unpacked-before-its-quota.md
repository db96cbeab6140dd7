# A restore was unpacked before its quota

Script: `restore-is-unpacked-before-its-quota`. Found by: the audit of commit 9f02c04a.

**How it showed.** A tenant that may give a guest 512 MiB restored a file of 5 MiB. The controller's machine spent 3 GiB on it before the quota refused it.

**Cause.** The child process that tries a restore is given the memory that the guest's limits call for. Only the deployer, which comes after it, looked at the quota.

**Mend.** Admission first holds those limits to what the tenant may give one guest.

**Test.** `test_a_restore_that_is_over_the_quota_is_refused_before_its_state_is_unpacked`.

**Cost.** None.
