# Removed overlap stays and charges twice

Script: `removed-overlap-stays-and-charges-twice`

Found by: a model's outside check of a tenant's work with the SDKs, at 7e8ce1c3.

**How it showed.** An order was charged twice despite its lock.

**Cause.** The templates set `overlap`, and said to remove the line, which changes nothing.

**Mend.** The templates do not set it, and an upgrade whose manifest lacks it turns it off.

**Test.** `test_its_upgrades_do_not_overlap_since_a_lock_would_not_hold`, `test_a_manifest_that_lacks_overlap_turns_it_off`

**Cost.** Their upgrades hold requests while a slow call is open.

This is an exception to P130, by which an upgrade keeps what a manifest leaves out. It stays: the manifests that 0.2.0 wrote still say to remove the line, and [not every lock can be seen](../locks-and-jobs-in-an-overlap.md). A warning would let the card pay twice, and a refusal breaks P130 too.
