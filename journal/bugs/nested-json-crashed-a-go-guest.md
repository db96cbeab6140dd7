# Nested JSON crashed a Go guest

Script: `nested-metadata-drops-others-payments`

Found by: a model's outside check of guests under load, at 6b688480.

**How it showed.** One client's 12 kB of metadata, nested 6,000 deep, was decoded, charged, and then trapped as it was encoded. The bank had charged 21 open orders, and none was booked.

**Cause.** `encoding/json` accepts 10,000 levels, and takes about 8 calls to encode each. A guest trapped at 16,384 nested calls, and no `recover` catches a trap.

**Fix.** Under settings of format 6, a guest may have 262,144 nested calls and 1,048,576 slots. That is 26 calls and 104 slots for each of Go's levels, and serves every language, with or without an SDK. Format 5 keeps its limits, so that old and new hosts agree.

The overlay also lowers the limits of `encoding/json`, `encoding/xml` and the skipping of `encoding/gob` to 1,000 levels. That was the first fix, and it stays, because deep data also takes much of the guest's own memory. JavaScript already threw on deep data, which a test now holds.

**What was rejected.** At first the higher limit itself was, because the stack is part of every snapshot and savepoint. But Go's frames have only about five slots, so 10 MiB is enough. That is less than a server's incomplete replies may add to the same state. A limit that grows with `--memory-mib` was therefore not needed. An SDK that refuses to start without the overlay would have broken sound programs, and helped no server that has no SDK.

**Tests.** `test_go_can_walk_the_deepest_data_that_it_decodes`, `test_go_without_the_overlay_can_walk_the_deepest_data_that_it_decodes` and `DeepCalls.OutliveASnapshotButTrapInFormat5`

**Cost.** A replica's stack can take 10 MiB where it took 2, and machine code can use 4 MiB of its thread's 8. With the overlay, a guest refuses data of 1,001 to 10,000 levels that the same program takes outside Tercet. Without it, 10,000 levels fit the default 128 MiB of memory, but crashed a guest of 64 MiB.
