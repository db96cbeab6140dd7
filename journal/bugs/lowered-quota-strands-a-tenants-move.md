# A lowered quota refused a replacement

Scripts: `lowered-quota-strands-a-tenants-move`, `frozen-tenants-move-is-stranded`

Found by: a model's check of the operator's tools.

**How it showed.** `restore --replace` got 403, though nothing grew. So did the restore after `stop --backup`, which left the guest down.

**Cause.** What a guest had was counted only for an upgrade.

**Mend.** `stop --backup` first asks whether the tenant could restore the guest, by the same two checks as a start: the quota, and the operator's rules for origins and host names. If not, it refuses before it holds anything. That first overlooked `--max-deployments 0`, which a start checks elsewhere. An earlier mend that did not check again what the replaced guest has was undone, with its test. It failed `test_the_original_serves_on_if_its_successor_is_over_the_quota`, which holds every start to the quota. A refused `--replace` loses nothing, and stays.

**Test.** `test_a_tenants_move_does_not_begin_if_a_lowered_quota_would_refuse_its_restore`, `test_a_tenants_move_needs_force_if_only_the_operator_could_allow_its_origin`, `test_a_tenants_move_does_not_begin_if_it_may_make_no_deployments`

**Cost.** One more route. Such a tenant needs `--force` to stop with a backup, as for a move to another cluster. A quota that is lowered after the stop still refuses the restore.
