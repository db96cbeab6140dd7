# A frozen seat held up a backup

Script: `frozen-seat-holds-up-a-backup`

Found by: a model that tested release 0.3.0.

**How it showed.** With the first seat's host paused, `tercet backup` took 20 s, and minutes for a guest with a large quota.

**Cause.** The host that was to give the state had the whole timeout of an export, which follows the guest's limits, even once the witnesses had answered.

**Fix.** Once two witnesses have given digests, that host gets as long again and 2 s, and then the next is asked. One witness is not enough, since a liar that answers at once could then cut every honest export short.

**Test.** `test_a_frozen_seat_is_not_waited_for` in `test_backups.py`

**Cost.** A host that is over twice as slow as both others costs a second export.
