# Removed overlap stays and charges twice

Script: `removed-overlap-stays-and-charges-twice`

Found by: a model's outside check of a tenant's work with the SDKs, at 7e8ce1c3.

**How it showed.** An order was charged twice despite its lock.

**Cause.** The templates set `overlap`, and said to remove the line, which changes nothing.

**Mend.** The templates do not set it.

**Test.** The script alone; the project has no test of it yet.

**Cost.** Their upgrades hold requests while a slow call is open.
