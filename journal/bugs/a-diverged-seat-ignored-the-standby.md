# A diverged seat ignored the standby

Script: `flipped-bit-pauses-a-large-guest`. Found by: the audit of commit 9f02c04a.

**How it showed.** One bit flipped in a seat of a guest of 1 GiB. Delivery paused for 2.2 s, although its standby was ready.

**Cause.** The gateway rebuilds such a seat in place, and reports it as catching up. The controller left every such seat alone.

**Mend.** If the guest is paused and its standby is ready, the standby is called after 0.1 s. Whichever is ready first has the seat.
At first that held for any seat that was catching up, and `simulate --large` then found standbys spent on sound seats that were replaying for a new gateway. So the seat must have voted in this epoch.

**Test.** `ReplacementPolicy.CallsAReadyStandbyForASeatThatIsBeingRebuiltInPlace`, and on real processes `test_a_seat_that_diverges_gives_way_to_the_standby`.
On busy cores the script cannot set its scene, since a seat is replaced while the guest fills its memory. When it takes the seats as they are, the pause is 126 ms.

**Cost.** The guest then needs a new standby.
