# A deployment deleted inputs that had their 202

Script: `deploy-deletes-saved-requests` and `refused-deploy-deletes-saved-payments`, which were lost. The first test below stands for the first, and [the second was already mended](a-refused-deployment-deleted-its-namesake.md). Found by: a tester.

**How it showed.** A guest gave 202s while it was starting, and then trapped. The next deployment under its name deleted it with those inputs, and said nothing.

**Cause.** A guest that failed to start was taken to have nothing to lose.

**Mend.** Its gateway reports whether it has given any 202, and gives none after the halt. The guest is replaced only if there was none, it has had no other epoch, and it is neither restored nor upgraded.
Otherwise the deployment is refused, and says that `tercet upgrade --force` delivers the inputs and `tercet stop` deletes them. Before format 3 any request counts.
Only that replacement and a stop ever remove a guest. A deployment or restore that runs out of time leaves its guest where it is.

**Tests.** `test_a_failed_start_that_has_given_a_202*` in `test_halts.py`, and `AGuestThatFailedToStart.MakesWayForNoDeploymentIfAnyGateway*`.

**Cost.** One byte in a report. A failed guest that has changed gateway must be stopped before its name is used again.

A tester of this mend found a second way (`deploy-deletes-a-request-that-was-said-to-be-saved`). A request that got 504 is kept too, and its repeat is told with 409 that it is saved. The gateway now reports such a request as it does a 202.
`HaltsInTheThirdFormat.ARequestWhoseOutcomeWasUnknown*` shows it.
