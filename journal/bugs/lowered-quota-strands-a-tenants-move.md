# A lowered quota refused a replacement

Script: `lowered-quota-strands-a-tenants-move`

Found by: a model's check of the operator's tools.

**How it showed.** `restore --replace` got 403, though nothing grew.

**Cause.** What a guest had was counted only for an upgrade.

**Mend.** Open. One that did not check again what the replaced guest has was undone, with its test. It failed `test_the_original_serves_on_if_its_successor_is_over_the_quota`, which holds every start to the quota. The refusal loses nothing. After `stop --backup` the guest is gone, so its restore must fit the quota too, and the stop should warn of that.

**Test.** None.
