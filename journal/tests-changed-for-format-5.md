# Tests that were changed for format 5

A model that did not write them read the changes. `DamageInEtcd` is stricter, and `RollingUpgrade` and `ForkedBackups` are as strict. **`sim.new-format` is less strict:** it has 50 seeds from format 3, not 100. Format 4 has also lost its unit-test run and golden bytes. The later edit of `RollingUpgrade`, which rolls the archiver and ignores `a1` in the status, has had no second reader.

- `DamageInEtcd.OnlyAStopFreesTheNameEvenWithNoSoundReplicaConfig` expected a plain stop to delete a quarantined guest with no fence, which was the bug. It demands a refusal, and makes the same checks after a forced stop.
- `RollingUpgrade` also runs from format 4, where it rolls the archiver too. The simulator's story of a new format starts from 3 or 4, by its seed. `ForkedBackups` run in the newest format.
- `Gateways.AGuestThatCallsGoesToOneOfTheLastReleaseOnlyIfThereIsNoOther` asserts the bug `roll-charges-open-orders-twice`, and is replaced with that bug's mend.
