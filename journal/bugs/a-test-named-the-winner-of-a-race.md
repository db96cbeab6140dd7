# A test named the winner of a race

Script: none. Found by: CI, in one run. The test was wrong, and the system was not.

**How it showed.** `test_a_seat_that_diverges_gives_way_to_the_standby` waited a minute for the standby to take a seat, in vain.

**The cause.** It took for granted that the seat would need 4 s to fetch a snapshot. But a seat whose memory has changed is rebuilt from its own, which took 160 to 210 ms on busy cores, while the standby was seated after about 130 ms.
[Whichever is ready first has the seat](a-diverged-seat-ignored-the-standby.md). With the controllers 60 ms away, the seat won in one run of six, after a pause of 185 ms.

**The mend.** The seats' hosts now read their files at 16 MB/s, so the rebuild really takes 4 s. The guest, the load, the fault and the assertions are the same, and the limit of 2 s on the pause can now be met only by the standby.

**The cost.** This test no longer tells a standby that is called after 0.1 s from one that is called because its seat has kept inputs waiting. `ReplacementPolicy.CallsAReadyStandbyForASeatThatIsBeingRebuiltInPlace` does.
