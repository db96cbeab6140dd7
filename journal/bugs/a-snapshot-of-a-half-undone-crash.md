# A test saved a crash that was half undone

`Determinism.HoldsAcrossCrashesAndRestarts` draws new cases in every run. Once it failed with "the guest's files are damaged: one that is open does not exist". The exception hid its seed, and 114 other seeds passed.

A crash is undone 128 pages at a time, and `run()` returns between two slices. The test gives horizons in any order. An earlier one then counts as reached, so the test could take a snapshot there: the crashed process still held a file that the undoing had already removed.
Forcing that order after each crash gave the same message in 10 seeds of 10. Smaller slices alone did not show it, in 32 seeds.

A host cannot do this. It saves only at a checkpoint, which is the latest horizon that it has given; otherwise its hash would differ from its peers' after any slice. So the test was wrong. It now skips only those snapshots that fall between two slices of an undoing, and with the forced order all 10 seeds pass.

Finishing the undoing at any horizon was the other choice. It would emit the crashed request's 500 at a time beyond that horizon, which `run()` promises not to do.
