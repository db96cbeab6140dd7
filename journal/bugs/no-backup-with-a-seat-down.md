# A guest that was down to two seats could not be backed up

Script: `no-backup-with-a-seat-down`

Found by: a tester of the operator's tools

**How it showed.** One seat was down, no host could replace it, and one input was saved. A backup then failed after 60 s, though [two seats should do](../../docs/backups.md). Nothing was lost.

**The cause.** A backup is made from a snapshot after the log's last entry, and no replica passed a batch that waited for its third proposal.

**The mend.** Such batches are [parked](outputs-stop-while-an-input-waits.md) in the replicas' state, so the snapshot is taken, and the backup has them as waiting inputs.
It joins them into few batches, since a restore takes at most 65,536 and nine minutes of a pause can make more.

**Tests.** `test_a_guest_with_two_seats_is_backed_up`, `Backups.HoldMoreParkedBatches*`, and the simulator's `restores-with-a-seat-down`.

**The cost.** It needs format 3. A backup that is ordered just as the seat goes down waits up to 2 s.
