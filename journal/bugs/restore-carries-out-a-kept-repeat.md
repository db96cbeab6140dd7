# A restored guest carried out a kept repeat

Script: `restore-carries-out-a-kept-repeat`

Found by: a tester.

**How it showed.** A held guest kept two tries of one UUIDv4 key, with a request that traps between them. A revival carried out the first, and the guest was held again until the key had expired.
The original then dropped the repeat, but a guest that was restored from its backup carried it out. A further repeat was told that it was saved and waited, though it would never be delivered.

**The cause.** [An earlier mend](restored-held-guest-calls-a-kept-request-gone.md) marks the kept requests whose first try has been given to the guest. A backup has no such marks, and a dismissal did not look at them.

**The mend.** A backup leaves those requests out, since nobody awaits them in the copy. A further repeat gets what the kept one will: the reply, or 410 once that is forgotten.

**The tests.** `HeldBetweenTwoTries.*`.

**The cost.** None.
