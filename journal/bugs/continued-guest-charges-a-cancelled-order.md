# A continued guest charged a cancelled order

Script: `continued-guest-charges-a-cancelled-order`

Found by: a model that checked its record of clients' requests across planned moves.

**How it showed.** A job cancelled any order that had no result after 8 s. `stop --backup` held its next call, and `restore --continue` followed 10 s later. The guest cancelled the order as it started, and the bank then got that charge.

**Cause.** A restore added all the time since the export to the guest's monotonic clock. `HeldClock` hears only of the pauses that a log carries, and this one lies between two logs. Forks and continuations from the archive take the same path.

**Mend.** If the export has an open call other than a webhook's, only the calendar advances. That includes a call whose result waits in the export, or that ends as unknown, since a timer could overtake those results too.

**Test.** `HeldClock.StandsUntilARestoreOnlyIfACallIsOpen`, `HeldClock.DoesNotStandUntilARestoreForAWebhook`

**Cost.** Such a guest's sleeps, and whatever it expires by that clock, are late by the age of the backup. The store's timers go by the calendar, and are not. The restored guest must be of format 5, but the file need not be.
