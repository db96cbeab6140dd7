# A small guest's backup was refused

Script: K60

Found by: the project's own test of an open bug.

**How it showed.** A very small guest with over 32 MiB of waiting inputs could not be restored from its file.

**Cause.** A pause can park 96 MiB for any guest.

**Mend.** Every guest has room for 256 MiB.

**Test.** `SmallBackups.HoldAllThatAPauseCanPark`.

**Cost.** A forged file can hold that much too, and placement does not count it.
