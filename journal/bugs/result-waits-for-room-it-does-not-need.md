# A result waited for more room than was kept for it

Script: `result-waits-for-room-it-does-not-need`. Found by a model that tested the fix which caused it. No release had it.

**How it showed.** Other work filled a store of 2 MiB during a call. The approval had 150 kB, and its booking needed no page. It waited, and the guest's own timer booked the charge as lost.

**Cause.** Since 68be4230 a result asked for up to the whole margin, of which the reserve keeps half.

**Mend.** It asks for no more than the reserve. It still waits if other bookings have used that up, or if large earlier results may yet do so.

**Test.** `LastRoom.AResultThatHasAllOfItsReserveDoesNotWait`.

**Cost.** A booking that is larger than the whole reserve can fail, as at 7e8ce1c3. That is at least half the margin: 2 MiB for a quota of 16 MiB or more.
