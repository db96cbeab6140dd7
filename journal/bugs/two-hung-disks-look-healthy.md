# Two hung disks stopped a guest that was said to serve

Script: `two-hung-disks-look-healthy`. Found by: the audit of commit 9f02c04a.

**How it showed.** The disks under two seats hung together, and their hosts lived on. The guest gave no reply for as long as that lasted, beside six free hosts, and `tercet status` said `serving`.

**Cause.** A seat's lag is measured from the second-fastest seat, which here was a hung one, so nobody lagged. Batches are decided ahead of their sync, so no median waited either.
And had a learner been built, no swap could have been made: every seat that votes must have its notice on disk.

**Mended.**

- A host [watches its own disk](hung-spares-prolong-the-pause.md) and says when it hangs. The controller then builds a learner for each of its seats.
- Once a learner is ready, the gateway gives up a seat that has for 900 ms synced nothing of what it was sent and another seat has, if no quorum is left without such seats.
- A guest whose oldest unsaved entry is 2 s old is reported as paused. That covers three hung disks, from which nothing can move it.

The first try gave such seats up whether or not a learner was ready. That turned every stall of two hosts into a lost quorum, which costs more slips, and four tests of the ladder said so.

The simulator then found a relative: a learner whose first supplier has a hung disk was given up after 600 ms, just as it turned to the second, and each new learner began with the same supplier.
A seat that owes a sync is now asked last, and each new learner begins with another of the best.

**Tests.** `test_two_seats_whose_disks_hang_together_are_replaced` and `test_a_guest_whose_disks_all_hang_is_not_said_to_serve` in `cluster.hung_disks`, `HungDiskTest.*`, and the story `hung-disks`.
A hung disk is also one of the simulator's random faults now. The script's guest serves again after 1.2 s.

**Cost.** No format changed. Two seats that both stall for over 900 ms while a learner is ready must catch up again before they vote.
