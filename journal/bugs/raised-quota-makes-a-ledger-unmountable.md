# A raised quota made a ledger unmountable

Script: `raised-quota-makes-a-ledger-unmountable`

Found by: a model's outside check of the store and large ledgers.

**How it showed.** 20,000 small files grew to 60 kB each after `--data-mib` rose from 1,024 to 1,100. After a restart no replica opened.

**Cause.** A file could fill its last extent of 64 KiB past the quota, and a mount refused that.

**Mend.** A mount counts a last extent as one block, so stored states open. Only a lowered quota and a backup's file get the strict check. Under settings of format 5 such growth gets `ENOSPC`. To refuse the raise would have left a lowered quota and a restore as ways to the same state.

**Test.** `RaisedQuota.*`.

**Cost.** Until its format rises, an overfull guest still halts at a crash or a change of settings, since its log must replay as it ran. Its backup needs a larger `--data-mib`.
