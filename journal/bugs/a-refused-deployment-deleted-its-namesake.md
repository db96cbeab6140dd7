# A refused deployment deleted its namesake

Found by: a reading of the controller. It has no script.

**How it showed.** A guest that had failed to start was deleted, with its log and any inputs that it had saved, by a deployment under its name that was then refused. `--protect` did not prevent it.

**Cause.** The old guest was removed before the new one was checked, so that its room and its share of the quota would be free.

**Mend.** It now only lends those to the check and to the search for hosts, and is deleted together with the new guest's start. A protected one is never replaced: stop it with `--unprotect`.

**Tests.** `AGuestThatFailedToStart.*` in `unit.controller`.

**Cost.** No other guest's replica is moved to make room for such a deployment.
