# A burst of results killed an old program

Script: `burst-of-results-kills-an-old-program`

Found by: a model's outside check of the core, at 7e8ce1c3.

**How it showed.** Ten results of 0.7 s each came together in an overlap. 11 cards were charged, and 9 booked.

**Cause.** The old program took them all in one turn, which may last 5 s. A pause that stretched one sleep used those up too.

**Mend.** It gives the turn back between results after 1 ms, and a turn is timed by the guest's monotonic clock.

**Test.** `OldProgramWithTenCharges`

**Cost.** It needs format 5.
