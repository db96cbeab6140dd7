# A second command spoilt the file of `stop --backup`

Script: `stop-backup-misses-payments`

Found by: a model's outside check of the archive and restores.

**How it showed.** After `calls --release` during the stop, the file had 103 of 172 payments. After a second stop, a card was paid twice.

**Cause.** A hold had no owner, a second stop lowered it, and the stop never looked at it again.

**Mend.** `GuestRecord::holder` names the command. Any other change of the hold, an upgrade or a new token clears it, and the Stopper checks it up to the deletion. Never lowering a hold was tried too, but a call that a new gateway has inherited must be let go to get its result.

**Test.** `test_moves.py`

**Cost.** Two more requests for each stop. A controller of 0.2.0 ignores the holder.
