# A renamed guest's stolen token came back

Script: `renamed-guests-stolen-token-comes-back`

Found by: a model that tested 0.3.0 on real processes.

**How it showed.** A guest was moved to a new name by `stop --backup` and `restore --continue`, and its token was replaced there. A backup from before the move was then restored, and the stolen token opened it.

**Cause.** Withdrawals are kept by tenant and name, and nothing tied the old name to the new one.

**Fix.** The first guest to use a final backup under another name leaves a pointer in the old name's record. A fork follows such pointers, through any number of moves, and loses the tokens, secrets and origins that were withdrawn under each name. A mere copy leaves no pointer, or a token that was set for a test would replace the real one. Nor does a move to another tenant.

**Tests.** `MovedGuests` among the controller's unit tests.

**Cost.** One more record of about 100 bytes for each move. A backup does not say which bearer of its name it is of. So if a later namesake shares a credential with the guest that moved, its backups lose that credential too, and the restore says so.
