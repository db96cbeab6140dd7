# JavaScript lost the store's keys that were not text

Script: `javascript-loses-keys-that-are-bytes`

Found by: a tester of clients and SDKs.

**How it showed.** 300 accounts of 1 had ids of two bytes in their keys. A sum over `tx.keys()` gave 172, and deleting every listed key left 128.

**The cause.** Each key was decoded as UTF-8, with U+FFFD for a bad byte.

**The mend.** A key that is not UTF-8 is listed as a `Uint8Array`, which `get`, `put` and `delete` take.

**The test.** `test_the_store_lists_a_key_that_is_not_text_as_bytes`.

**The cost.** Guests must be built again.
