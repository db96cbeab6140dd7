# A restore of a service gave the guest that had the name before

Found by: a model's outside test, on the way to 0.4.0.

**How it showed.** A plain guest was followed by shards under its name. `restore NAME FILE` and `restore NAME --from-archive` both served the plain guest's old ledger.

**Cause.** The shards' files and guests have other names, so the plain guest was still the last to have that name.

**Fix.** Both are refused, and say how to choose: the first if a shard's backup lies beside FILE, and the second if the register has a later first shard.

**Cost.** A deployment of shards that failed counts too, so the plain guest then comes back only by `--until`, as a fork. The register does not know whether a service was opened.

**Test.** `test_a_restore_does_not_take_the_guest_that_had_a_services_name_before`
