# An upgrade still dropped a slow capture's result

Script: `upgrade-still-drops-a-slow-captures-result`

Found by: a model's outside check of the fixes of upgrades and SDKs.

**How it showed.** Five captures that took 9 s went unbooked, in programs with no store or with a `save`.

**Cause.** The store's reserve was taken for the list of open calls, and a `save` for the word that all had ended.

**Mend.** `Engine::has_unbooked_call` reads the open calls themselves. A save that ends with one open undoes the upgrade, except after Go's `OnStop`.

**Test.** `WorkAfterAReply`

**Cost.** Such an upgrade needs `--time-limit`.
