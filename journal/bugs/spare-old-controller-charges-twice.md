# Spare old controller charges twice

Script: `spare-old-controller-charges-twice`

Found by: a model's outside check of the operator's tools, at 7e8ce1c3.

**How it showed.** A spare old controller led, and up to 7 cards were charged twice.

**Cause.** Elections did not prefer the newer release.

**Mend.** A controller that knows a newer format challenges the leader. **That is not enough, and the script still fails:** the old spare can win the election after a new leader stops, and moved two guests in such a term. 5 of 440 cards were charged twice.

**Test.** `cluster.rolls_with_calls`.

**Cost.** One more change of leader in a roll.
