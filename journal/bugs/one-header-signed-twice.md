# An epoch that was given out twice let a host forge an entry

Script: none. It was suspected, and a unit test shows it.

Found by: the audit of commit 9f02c04a

**How it could show.** An entry's MAC was Poly1305 of its inputs, under a key derived from its header. A host that saw two batches under one header could compute that key, and sign any inputs for that place.
From the tags of "pay 100" and "pay 500", that of "pay 900" takes three guesses.

**The cause.** The design assumed that an epoch belongs to one gateway. A rebuild leaps beyond every epoch that it is told of and beyond the calendar, so it repeats one only if the calendar has gone back.
An old etcd can repeat one if the honest hosts that knew better are away. The anchors must then match too. None of that is likely, but nothing ruled it out.

**The mend.** From format 3 the MAC is BLAKE2b, keyed, of the header and that tag. No host sees the tag, so it does not matter how often a header is signed.

**Test.** `LogAuthenticatorTest.IsNotForgedByWhoeverHasSeenOneHeaderSignedTwice`, which forges in format 2 and fails to in format 3.

**The cost.** One more hash of about 150 bytes for each entry that a gateway seals or adopts.
