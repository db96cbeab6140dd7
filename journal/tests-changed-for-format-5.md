# Tests that were changed for format 5

A model that did not write them found each as strict as before. It also found lost coverage: `sim.new-format` has 50 seeds from format 3, not 100, and format 4 has no unit-test run or golden bytes of its own.

- `DamageInEtcd.OnlyAStopFreesTheNameEvenWithNoSoundReplicaConfig` expected a plain stop to delete a quarantined guest with no fence, which was the bug. It demands a refusal, and makes the same checks after a forced stop.
- `RollingUpgrade` also runs from format 4, where it rolls the archiver too. The simulator's story of a new format starts from 3 or 4, by its seed. `ForkedBackups` run in the newest format.
- `Gateways.AGuestThatCallsGoesToOneOfTheLastReleaseOnlyIfThereIsNoOther` asserts the bug `roll-charges-open-orders-twice`, and is replaced with that bug's mend.
