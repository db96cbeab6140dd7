# An exact restore drops a setting that was given again

This bug is open, and no fix has been tried. [The check of continuations against withdrawals](a-lost-site-undid-a-confirmed-upgrade.md) caused it. That check stays, since without it a replaced secret came back in silence, whereas this bug names what it drops.

Found by: a model that tried to break that fix.

**How it showed.** An origin was withdrawn, and an upgrade gave it again. The leader died amid that upgrade, and the site was then lost. The restored guest could not call its bank.

**Cause.** The check takes the register to be as new as the log, but the register is written only when the leader concludes the upgrade.

**A likely fix.** Record the revision that withdrew a setting, and keep the setting if the continuation's revision is later.

**Test.** `test_an_exact_restore_keeps_an_origin_that_was_withdrawn_and_given_again`, which is expected to fail.
