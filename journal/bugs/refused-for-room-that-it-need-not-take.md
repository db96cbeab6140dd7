# A deployment was refused for room that it need not have taken

Found by: the long check of the promises, as `others-deploy`. It has no script.

**How it showed.** While two tenants deployed and stopped guests, a third's deployment was refused for lack of room, and its next was taken.

**Cause.** A tenant may not take the last host that could step in for another guest. The deployment chose one set of hosts, partly by lot, and was refused if that set would. No other was tried.
The check's own cluster was gone, so this is the one way to such a refusal that could be shown again, and it is not proved to be the one that it met.

**Mend.** The other sets are tried first: all of them in a small cluster, and in a large one as many as a fixed amount of work allows.

**Test.** `Tenancy.NoGuestIsRefusedForTakingSpareRoom*` in `unit.controller`.

**Cost.** Such a refusal takes the leader some milliseconds longer.
