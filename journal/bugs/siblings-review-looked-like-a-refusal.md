# A sibling's review looked like its refusal

Script `siblings-review-looks-like-a-refusal`.

Found by: a model's tests of release 0.3.0 on real processes.

**How it showed.** A ledger paid, and was restored as a fork before it had answered. Tercet repeated the shop's call, and the shop booked 423, "this request was not carried out now".

**Cause.** A repeat's failure was believed unless its body was on a list of Tercet's refusals. The list lacked those that a gateway makes.

**Fix.** A repeat's failure is believed only if it is marked as the callee's: as a replay, or by `Tercet-Nothing-Done`. Any other is asked for again. The callee's own failure then comes back as a replay, and Tercet's refusals never do. A sibling's repeat no longer joins its original at the gateway, since that set the mark by the same list.

**Test.** `SiblingCallsTest.NoRefusalOfARepeatIsBelievedWhateverItsWords`.

**Cost.** A callee's failure that was first given to a repeat takes one more round trip.
