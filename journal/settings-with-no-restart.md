# Settings with no restart

Script: `new-limit-empties-a-guests-memory`

**The problem.** `tercet upgrade --rate-limit` restarted the program, and silently took a ledger from 100 to 0.

**The mend.** The order still goes through the log, but if nothing in it needs a restart, the replica opens the same process again under the new settings. `needs_restart()` binds every member of `Revision` by name, so a new setting does not compile until it is classified.

- More memory, more room for files and another speed can be seen by the program, but nobody expects them to empty it. So they need no restart either. A crash's replay must then run under the old limits, or a write that had failed would succeed. The supervisor keeps those until the next savepoint.
- The request says whether a restart is meant, and not the difference in settings. Otherwise to give the same limit twice would restart the guest.

**When may memory go?** "It asked to save" was no use, since Rust's SDK asks for every program. "This program has written" would refuse a guest that has only read its store since the last upgrade. The first version counted names in `/data`, and so took an empty file for data. The rule is now any byte there, after the save.
A guest that writes a log file, and keeps its ledger in memory, is therefore not guarded.

**Tests.** `test_new_settings.py`, `NewSettings.*` and `UnsavedMemory.*`.
