# Overlap waits for a long report

Script: `overlap-waits-for-a-long-report`

Found by: a model's outside check of a tenant's work with the SDKs, at 7e8ce1c3.

**How it showed.** Requests waited 5 s, and the upgrade was refused.

**Cause.** An old program drained only with a call open.

**Mend.** It also drains with a request or marked work, if it will wake.

**Test.** `test_a_request_that_only_sleeps_goes_on_beside_the_new_program_with_its_secrets`

**Cost.** It needs format 5.
