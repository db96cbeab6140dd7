# Many secrets made a guest unrestorable

Script: `many-secrets-make-a-guest-unrestorable`

Found by: a model's check of the commands.

**How it showed.** A stopped guest's restore was refused for its 24 KiB of settings.

**Cause.** The limit counted what the cluster adds to a spec, which a restore makes longer.

**Mend.** It counts only what a tenant sets.

**Test.** `test_a_guest_with_all_the_secrets_that_fit_is_restored`

**Cost.** A spec may be some hundred bytes longer.
