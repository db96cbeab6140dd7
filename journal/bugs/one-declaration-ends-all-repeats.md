# One new declaration ends all repeats after a restore

This bug is open, and no fix has been tried.

Found by: a model's outside test, on the way to 0.4.0. Release 0.3.0 has the same code.

**How it showed.** An upgrade declared a second partner with `--idempotent-origin`. Later a charge was open at the first when the site was lost. The exact restore did not send it again, so the card was charged and its outcome stayed unknown.

**Cause.** One `idempotent_since` serves all origins. A replay turns any value above zero into 1 ns, and a continuation's inherited calls are all dated zero.

**A likely fix.** Fold that time into `resends_from`, which already picks calls by their real times.

**Test.** `test_an_open_call_is_sent_again_though_another_partner_was_declared_before_it`, which is expected to fail.
