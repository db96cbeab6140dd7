# A tenant's start took another's standby

Found by: the author of [the mend that caused it](standbys-shut-out-new-guests.md). It has no script.

**How it showed.** A guest had grown past 64 MiB within the default limits. Another tenant filled the cluster with new guests, and the first lost its standby, and with it the bound of 2 s.

**Cause.** No quota counts such a standby, so it made way for any tenant's start.

**Mend.** It makes way only for its own tenant, or for one that will still have fewer guests. Nobody can take it away by deploying more, and a tenant's only guest keeps it.

**What stays open.** If there is room for a new guest or for the standbys, one promise must give. To refuse the start lets one tenant's growth shut all others out, which was the earlier bug.
To count the standby in a quota does not help either, since a guest that outgrew its quota would then have none. So the tenant with most guests loses one.

No placement can mend that. The test's cluster has ten slots, and two guests with standbys and one without need eleven. Nor can a rule for admission: one that kept a fourth slot for each guest that might grow
would refuse the very starts that the earlier script demands, in a cluster that was sized at three slots a guest. A standby is given up only after a search for seats that harm none has failed, and is built again when there is room.

**Tests.** `AGrownGuest.*` in `unit.controller`. The one named `OpenBug*` shows what stays.

**Cost.** In a full cluster, a tenant is refused a start that the standbys of tenants with no more guests would have made room for.
