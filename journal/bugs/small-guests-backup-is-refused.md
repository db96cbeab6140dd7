# A small guest's backup was refused

Script: K60

Found by: the project's own test of an open bug.

**How it showed.** A very small guest with over 32 MiB of waiting inputs could not be restored from its file.

**Cause.** A pause can park 96 MiB for any guest.

**A first mend** gave every guest room for 256 MiB, and was undone. A forged file could then have each host hold up to 1.8 GiB that placement did not count.

**Mend.** Admission weighs the file's waiting inputs, and adds what the replica lacks for seven copies to `program_size`. Placement and quotas count that, and hosts of earlier releases read it. A field of its own would have needed format 5.

**Test.** `SmallBackups.HoldAllThatAPauseCanParkAndAreCountedForIt`

**Cost.** Such a guest counts for more until it is given another module, or is moved.
