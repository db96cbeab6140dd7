# A restored guest repeated its random keys

Script: `restored-guest-repeats-its-random-keys`

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** An order was approved on another card's charge. K32.

**Cause.** `arc4random`, `math/rand` and `Math.random` keep their state in the guest's memory.

**Mend.** `tercet.h`, Go's overlay and the JavaScript runtime have each draw ask the host. Reseeding would need a sign of a restore, which a guest is not given. A generator that a program or a crate seeds itself [still repeats](../what-a-host-cannot-do-for-a-guest.md).

**Test.** `test_dice.py`

**Cost.** A host call for each draw. Programs must be built again.
