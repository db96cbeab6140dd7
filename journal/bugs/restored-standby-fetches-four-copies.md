# A restored guest's standby fetched four copies

Script: `restored-standby-fetches-four-copies`

Found by: a model that tested the delivery of restored states.

**How it showed.** A host took 7.5 times the state in memory.

**Cause.** States from the archive now come by the `ModuleFetcher`, which starts another source each second.

**Mend.** A download that has outgrown any module ends those behind it, and runs alone while it flows.

**Test.** Only the script.

**Cost.** A broken host that dribbles after 64 MiB delays that replica. Seats still peak at about three times the state, where it was two.
