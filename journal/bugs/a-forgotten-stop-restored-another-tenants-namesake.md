# A forgotten stop restored another tenant's namesake

Found by a model that tested the register on real processes.

**How it showed.** Bob's `shop` was stopped, and then Ann's. Ann stopped 800 other guests. The operator's `tercet restore shop --from-archive` then brought back Bob's guest, where 0.3.0 gave Ann's.

**Cause.** A guest that had a record was taken to be later than one that had none. But each tenant's stops are dropped apart, so that holds only within a tenant.

**Fix.** If either record is forgotten, or is kept only for its final backup, namesakes of two tenants go by the times of their starts.

**Tests.** `AForgottenStop.IsNotTakenForEarlier*`

**Cost.** That choice relies on the controllers' calendars, as it did in 0.3.0.
