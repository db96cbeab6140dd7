# A guest that is down to two seats cannot be backed up

Script: `no-backup-with-a-seat-down`. Found by: a tester of the operator's tools. **This is open, and no fix has been tried.**

**How it shows.** One seat is down, no host can replace it, and one input is saved. A backup then fails after 60 s, though [two seats should do](../docs/backups.md). Nothing is lost.

**Cause.** A backup is made from a snapshot after the log's last entry, and no replica passes a batch that waits for its third proposal.

**A way to mend it.** Take the snapshot before the first undecided batch, and export the saved batches after it as waiting inputs.

**Test.** `test_a_guest_with_two_seats_is_backed_up` in `cluster.open_limits`, which is expected to fail.
