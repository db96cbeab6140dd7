# An undone restore took back a change of the callers' token

Found by: a model's reading of the undo, which a test then confirmed.

**How it showed.** A ledger that was opened to all during `restore --replace` gave 401 once the original was back. By the code, a replaced token was also written to etcd again, until the controller's next tick.

**Cause.** The original came back with the settings that it was set aside with. Only the record of withdrawals corrected those, afterwards, and it opens no guest but the very one that was opened.

**Mend.** The transaction that brings the original back gives it its successor's token, and the tokens that are queued for the log. Secrets need nothing: they change by an upgrade, and none is confirmed for a guest that has not started.

**Test.** `test_the_original_comes_back_with_the_callers_token_of_its_successor`

**Cost.** None.
