# Parking let a gateway cut the only other copy of some inputs

Script: `forced-recovery-leaves-the-last-seat-without-its-snapshot`

Found by: a tester. It takes two lost disks, which is more than is promised, but commit 9f02c04a lost nothing in this scene.

**How it showed.** One host was off while 30 inputs got their 202. The other two then lost their disks. All 30 were lost, although the gateway had lived and the third disk was sound.

**The cause.** At 9f02c04a no checkpoint could pass an input that waited, so the gateway still had the log from which the third seat could go on. Since such inputs are [parked](../../docs/protocol.md#while-a-seat-is-down), the two seats store them in snapshots, and the log was cut there.

**The mend.** What is cut while a seat is down or silent is kept apart, in a `SpareLog`. It is put back only when nobody who answers has a snapshot that the log reaches. The seat that is left then replays it, and supplies the others, with no operator.
To leave the log uncut would have been simpler, but every host that came back would then have replayed the whole pause.

**Tests.** `TwoSeatsLost.LoseNothingThatWasParkedWhileTheThirdWasDown`, the story `two-disks-lost-in-a-pause`, and `test_a_gateway_that_lives_on_has_all_that_was_saved` in `test_seat_down.py`.

**The cost.** While a seat is down the gateway holds the parked inputs in memory again, as at 9f02c04a, and up to 12 MiB of entries that have none. Beyond that, or beyond 192 MiB of inputs, it lets go of all.

## Mended: the gateway changed during the pause

**How it showed.** The same scene, with a restart or a move of the gateway before the two disks were lost. The guest had to be forced on, without its parked inputs.

**The cause.** Only the gateway had a `SpareLog`. The next one adopted a log that began at the two seats' snapshots.

**The mend.** A seat now keeps what it cuts too, on its disk, if anything is parked at or after its snapshot, or the first batch after that still waits for its decision. That covers the log which 9f02c04a would not have cut.
A new gateway that finds parked inputs asks the voting seats for it in turn, by `FetchEarlier`, 256 KiB at a time and from the end backwards. It takes only the entry that the next one's MAC names. The epoch has begun by then, so no failover waits for this. At first it [choked a thin link](a-fetch-choked-a-thin-link.md).

**Tests.** `TwoSeatsLost.LoseNothingThatWasParkedThough*`, the story `two-disks-lost-under-a-new-gateway`, `SpareFetcherTest.*` for a seat that lies or is slow, and `DurableLogTest.KeepsWhatItCutsForAsLongAsInputsAreParked`.

**The cost.** One more message in format 3. Until the first snapshot after a pause, each seat holds that log within the gateway's bounds, in memory and on its disk, and a new gateway is sent it once.
The inputs in it share their memory with those that the replica has parked, unless that has been restored since.
A tester measured a seat with 67 MB parked. The mend about doubles what it takes:

| | before the mend | with it |
| --- | --- | --- |
| its disk | 244 MiB | 501 MiB |
| its memory after a restart | 161 MiB | 390 MiB |

## Since mended: a snapshot before any input waited

The two seats may store a snapshot after the third has gone down, and before any input waits. A backup does that, and so does the snapshot that follows any activity within 30 s, or a new guest's first.
The seats then see no sign that the third is down, and keep nothing of what they cut. After a change of gateway, nobody has a log that the third can follow. Two lost disks then need a forced recovery, which loses the parked inputs.
So it was at 9f02c04a, even with no change of gateway.

[The mend](forced-recovery-drops-inputs-that-a-gateway-has.md) came with format 5.

## Open: a very long pause

The two lost disks still cost the parked inputs once the guest's timers have made 12 MiB of entries. That takes about five minutes if the guest needs every tick, and hours if it wakes once a second.
9f02c04a kept them then too, but only because it stopped the guest.

**Tried.** The gateway recalled what was parked, and parked no more, once its `SpareLog` was three quarters full. In the test below it was then not stranded.
But the guest stopped after about 30,000 entries, for the rest of the pause, and a snapshot that was ordered then was not stored in 60 s, so no backup could have been made.
That breaks [a promise](../../docs/guarantees.md#5-a-lost-replica-costs-a-pause-of-at-most-2-s) after one fault, to save inputs after three, so it was not kept.
A bounded log cannot cover a pause of any length. A mend would have to give the gateway a snapshot, or have a forced recovery seal the parked inputs anew. The second [has since been built](forced-recovery-drops-inputs-that-a-gateway-has.md).

`SpareLogTest.*` has the bounds. `TwoSeatsLostInAVeryLongPause.OpenBug*` is expected to fail. It also checks that the gateway then says that it is stranded, and that a forced recovery works.
