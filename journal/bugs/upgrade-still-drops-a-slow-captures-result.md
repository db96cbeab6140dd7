# An upgrade still dropped a slow capture's result

Script: `upgrade-still-drops-a-slow-captures-result`

Found by: a model's outside check of the fixes of upgrades and SDKs.

**How it showed.** Five captures that took 9 s went unbooked, in programs with no store or with a `save`.

**Cause.** The store's reserve was taken for the list of open calls, and a `save` for the word that all had ended.

**Mend.** `Engine::has_unbooked_call` reads the open calls themselves. A save that ends with one open undoes the upgrade. In Go the SDK checks that, since only it knows which calls were cancelled.

**Test.** `WorkAfterAReply` and `test_a_save_in_go_does_not_drop_the_result_of_a_charge`

**Cost.** Such an upgrade needs `--time-limit`.
