# A renamed guest's stolen token came back

Script: `renamed-guests-stolen-token-comes-back`

Found by: a model that tested 0.3.0 on real processes.

**How it showed.** A guest was moved to a new name by `stop --backup` and `restore --continue`, and its token was replaced there. A backup from before the move was then restored, and the stolen token opened it.

**Cause.** Withdrawals are kept by tenant and name, and nothing tied the old name to the new one.

**Fix.** The first guest to use a final backup under another name leaves a pointer in the old name's record. A fork follows such pointers, through any number of moves, and loses the tokens, secrets and origins that were withdrawn under each name. A mere copy leaves no pointer, or a token that was set for a test would replace the real one.

A model that tested this fix found two faults in it. A pointer was followed for every bearer of the old name, so a new guest of that name got the moved guest's token from its own backup. A pointer now names the guest by a print of its key seed, which all its states share. And a token or secret that the move itself replaced was not counted as withdrawn. It now is.

**Still open.** A move to another tenant leaves no pointer, since records are found by tenant and a pointer has room only for a name. No fix was built. Its test is `MovedGuests.OpenBug*`.

**Tests.** `MovedGuests` among the controller's unit tests.

**Cost.** One more record of about 100 bytes for each move.
