# A small guest's backup was refused

Script: K60

Found by: the project's own test of an open bug.

**How it showed.** A very small guest with over 32 MiB of waiting inputs could not be restored from its file.

**Cause.** A pause can park 96 MiB for any guest.

**It is open.** Room for 256 MiB in every guest mended it, and was undone. A forged file could then have each host hold up to 1.8 GiB that placement did not count, which harms other tenants. This bug only needs a larger `--memory-mib`.

**To try next.** Have admission weigh the file's waiting inputs, and add seven times their excess to what the replica counts for.

**Test.** `SmallBackups.OpenBugHoldAllThatAPauseCanPark`, which is expected to fail.
