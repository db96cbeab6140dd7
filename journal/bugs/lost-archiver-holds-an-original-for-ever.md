# A lost archiver held an original for ever

Script: `lost-archiver-holds-an-original-for-ever`

Found by: a model that tested the fix of refused restores.

**How it showed.** The only archiver lost its disk amid `--replace`. The original stayed held, and a plain stop deleted it.

**Cause.** A recorded restore was never given up, and a stop trusted an old hold.

**Mend.** The restore ends if most archivers answer that they lack the succession. A stop of a held guest asks them again. From format 5 on, two hosts store the state before the swap, as they do a file's. A large ledger's pages are fetched after it, so its original is [set aside](../prepare-a-restore-then-commit.md) until then. Hosts that get no page for 5 s tell the leader, which tries another archiver or brings the original back. A recorded `--until` that fails five times becomes a continuation.

**Test.** `Records` in `test_restore_steps.py`, `cluster.restore_sources`, `cluster.replaced_ledgers`

**Cost.** One question to the archivers. Each host writes the state to its disk once more, and may have a large ledger twice for a while. Where `--disk-mib` has no room for that, the loss is still possible.

**Later.** [No ledger is set aside any more](../one-verdict-for-every-way-back.md#no-setting-aside).
