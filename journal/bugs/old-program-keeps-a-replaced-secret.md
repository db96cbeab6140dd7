# Old program keeps a replaced secret

Script: `old-program-keeps-a-replaced-secret`

Found by: a model's outside check of a tenant's work with the SDKs, at 7e8ce1c3.

**How it showed.** A capture left with a token that had been replaced.

**Cause.** The old program kept a copy of the secrets.

**Mend.** Each upgrade gives it the new ones.

**Test.** `test_a_request_that_only_sleeps_goes_on_beside_the_new_program_with_its_secrets`

**Cost.** A secret that is removed after the upgrade is gone for the old program too. It needs format 5.
