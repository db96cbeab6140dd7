# A paused host's seats were replaced too late

Script: `paused-host-stalls-a-quiet-guest`, `paused-host-stalls-guests-that-share-a-spare`

Found by: the audit of commit 9f02c04a

**How it showed.** One host was paused. A quiet guest of 48 MiB that was then sent requests waited up to 0.5 s. So did the last of three guests of 56 MiB that all had to move to one spare host.

**The cause.** An idle seat has no lag, so it went from voting to down when its link was closed, and its learner was built during a pause.
And a ready learner waits until its leaver is 1.6 s behind, in case that recovers. Two guests may share only one host, so the next learner on the same spare could only begin then, with 0.4 s left.

**The mend.**

- When a host leaves a ping unanswered for half a second, each guest with an idle seat there seals an empty entry. The seat is then slow, and is replaced as a busy guest's would be.
- When a guest of 16 MiB or more finds no host for a slow seat, the controller *hurries* the learners of the other guests that are leaving that host. They take their seats as soon as they are ready.

The longest waits in the scripts are now 22 and 30 ms, as for the undisturbed guests.

**The tests.** `Learners.TakeAnIdleSeatOfASilentHostBeforeItIsDown`, `Learners.WaitForASlowSeatToRecoverUnlessOthersWaitForThem` and `SharedSpare.*`.

**The cost.** Learners are now built for idle guests too when a host is silent for over a second. A hurried learner takes a seat that might have recovered. The assignment has a new field, in format 3.
