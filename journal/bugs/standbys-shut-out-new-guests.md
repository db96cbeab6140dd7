# Standbys shut out new guests

Script: `standbys-shut-out-new-guests`. Found by: the audit of commit 9f02c04a.

**How it showed.** In a cluster that was sized for seven guests, one tenant's five grew to 70 MiB and got standbys. Another tenant's start was refused.

**Cause.** A guest with the default limits gets a standby when it grows. No quota counts that, and it made way only for a replacement or for the operator.

**Mend.** The room of such a standby counts as spare, since it makes way for any replacement. If a tenant's new guest fits only without some of them, those are given up.
None is given up for a guest that would be refused all the same. A guest with a raised limit keeps its standby, since it was admitted on that condition.

**Test.** `Standbys.ThatNoQuotaCountsMakeWayForATenantsNewGuests`.

**Cost.** In a cluster that is nearly full, a guest that has outgrown 64 MiB can lose its standby to another tenant's start. `tercet status` and TercetNoStandby then say so. [That has since been narrowed](a-start-took-anothers-standby.md).
