# Parking took a guest off its rung at once

Script: none. The long check of the promises showed it, with seed 933308051.

Found by: a tester

**How it showed.** A guest that owed 72 slips was paused for 2 s, climbed to rung 13, and was on rung 0 a moment later. The rule `no-hurried-descent` failed.

**The cause.** When its inputs were parked, the guest's hold was ended, since no later step would wait for a decision. But [the schedule](../../docs/schedule.md#holds) lets a hold be cut short only as a slip, and not often.

**The mend.** Parking leaves the hold alone.

**Tests.** `Parking.LeavesTheGuestOnItsRungForAsLongAsItOwes`.

**The cost.** A guest that owes many slips has later outputs for up to 8 s after it is parked, as after any other late step.
