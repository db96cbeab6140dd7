# Parking let a gateway cut the only other copy of some inputs

Script: `forced-recovery-leaves-the-last-seat-without-its-snapshot`

Found by: a tester. It takes two lost disks, which is more than is promised, but commit 9f02c04a lost nothing in this scene.

**How it showed.** One host was off while 30 inputs got their 202. The other two then lost their disks. All 30 were lost, although the gateway had lived and the third disk was sound.

**The cause.** At 9f02c04a no checkpoint could pass an input that waited, so the gateway still had the log from which the third seat could go on. Since such inputs are [parked](../docs/protocol.md#while-a-seat-is-down), the two seats store them in snapshots, and the log was cut there.

**The mend.** What is cut while a seat is down or silent is kept apart, in a `SpareLog`. It is put back only when nobody who answers has a snapshot that the log reaches. The seat that is left then replays it, and supplies the others, with no operator.
To leave the log uncut would have been simpler, but every host that came back would then have replayed the whole pause.

**Tests.** `TwoSeatsLost.LoseNothingThatWasParkedWhileTheThirdWasDown`, the story `two-disks-lost-in-a-pause`, and `test_a_gateway_that_lives_on_has_all_that_was_saved` in `test_seat_down.py`.

**The cost.** While a seat is down the gateway holds the parked inputs in memory again, as at 9f02c04a, and up to 12 MiB of entries that have none. Beyond that, or beyond 192 MiB of inputs, it lets go of all.
So the two lost disks still cost those inputs after a pause in which the guest's timers made tens of thousands of entries, or in which the gateway changed. 9f02c04a kept them then too, but only because it stopped the guest.
`TwoSeatsLost.OpenBug*` has the change of gateway, and is expected to fail.
