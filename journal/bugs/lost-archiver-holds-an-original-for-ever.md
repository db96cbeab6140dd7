# A lost archiver held an original for ever

Script: `lost-archiver-holds-an-original-for-ever`

Found by: a model that tested the fix of refused restores.

**How it showed.** The only archiver lost its disk amid `--replace`. The original stayed held, and a plain stop deleted it.

**Cause.** A recorded restore was never given up, and a stop trusted an old hold.

**Mend.** The restore ends if most archivers answer that they lack the succession. A stop of a held guest asks them again. A loss after the swap, before the hosts have fetched the state, still loses the guest.

**Test.** `Records` in `test_restore_steps.py`

**Cost.** One question to the archivers.
