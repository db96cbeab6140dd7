# Nested JSON crashed a Go guest

Script: `nested-metadata-drops-others-payments`

Found by: a model's outside check of guests under load, at 6b688480.

**How it showed.** One client's 12 kB of metadata, nested 6,000 deep, was decoded, charged, and then trapped as it was encoded. The bank had charged 21 open orders, and none was booked.

**Cause.** `encoding/json` accepts 10,000 levels, and takes 8 calls or more to encode each. A guest traps at 16,384 nested calls, and no `recover` catches a trap.

**Fix.** The overlay lowers the limits of `encoding/json`, `encoding/xml` and the skipping of `encoding/gob` to 1,000 levels. Such a body is then an ordinary error, before any call. JavaScript already threw on deep data, which a test now holds.

**What was rejected.** A higher limit on calls would also serve programs without the overlay. But the stack is part of every snapshot and savepoint, and no host counts its memory.

**Test.** `test_go_can_walk_the_deepest_data_that_it_decodes`

**Cost.** A guest refuses data of 1,001 to 10,000 levels that the same program takes outside Tercet. A build without the overlay still traps, which `test_go_without_the_overlay_can_walk_the_deepest_data_that_it_decodes` shows as an open bug.
