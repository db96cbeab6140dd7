# A lowered quota refused a replacement

Script: `lowered-quota-strands-a-tenants-move`

Found by: a model's check of the operator's tools.

**How it showed.** `restore --replace` got 403, though nothing grew.

**Cause.** What a guest had was counted only for an upgrade.

**Mend.** In part: what the replaced guest has is not checked again. After `stop --backup` the guest is gone, so its restore must fit the quota, and the stop gives no warning.

**Test.** `test_a_guest_beyond_a_lowered_quota_can_be_replaced_but_not_copied`

**Cost.** None.
