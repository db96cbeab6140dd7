# archive-restore-regains-a-withdrawn-origin

Script: `archive-restore-regains-a-withdrawn-origin`

Found by: a model's outside check of the design, at 7e8ce1c3.

A tenant's restore from the archive called an origin that the operator had withdrawn.

**Cause.** The operator's rules were checked only where a request's body was read.

**Mend.** `Deployer::check` applies them to every start.

**Test.** `tests/cluster/test_restore_steps.py`, `Refusals`.

**Cost.** Only the operator can restore such a guest.
