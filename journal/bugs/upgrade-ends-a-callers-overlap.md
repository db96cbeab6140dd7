# An upgrade ended an overlap of callers' tokens

Script: `upgrade-ends-a-callers-overlap`. Found by: a model's outside check of 6b688480.

**How it showed.** After `tercet caller-token --overlap`, any upgrade from a manifest with a token left only that token working. The other callers got 401. The same upgrade also opened a guest that had been closed with `--close`.

**Cause.** A manifest names its token in every upgrade, and the command took that for a wish to replace all tokens.

**Fix.** The command tells the controller that a token which is in force changes nothing, and that a manifest's token opens no closed guest. The controller decides that as it commits, so no other change can come between a look and the write.

**Tests.** `TokenChange.OfAnUpgradeEndsNoOverlapOfItsOwnToken`, and `test_an_upgrade_neither_ends_an_overlap_of_tokens_nor_opens_a_closed_guest`.

**Cost.** The request has two more members. A controller of 0.3.0 refuses them, so the command then asks again without them, and the bug remains until the controllers are upgraded.
