# Upgrade drops a captures result

Script: `upgrade-drops-a-captures-result`

Found by: a model's outside check of a tenant's work with the SDKs, at 7e8ce1c3.

**How it showed.** Each upgrade left about 11 of 130 captures unbooked.

**Cause.** Calls made after the order were not awaited, and `waitUntil` did nothing.

**Mend.** Later calls and marked work are awaited. The upgrade is refused where an SDK would drop a charge's result.

**Test.** `test_an_upgrade_does_not_drop_the_result_of_a_charge_that_follows_a_reply` and `test_an_upgrade_waits_for_a_promise_of_wait_until`

**Cost.** A job that always has a call open holds an upgrade for four more calls. If those may write and its SDK would drop their results, the upgrade is refused. It needs format 5.
