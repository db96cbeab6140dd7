# The manual turned SQLite's locks off

Script: `sqlite-without-locks-loses-deposits`

Found by: a model's outside check of guests on SQLite, at 6b688480.

**How it showed.** Five deposits got 200 while another connection's transaction awaited a bank. The ledger had none of them.

**Cause.** The manual advised `unix-none`, since a lock would outlive a crash. But locks also keep one program's connections apart.

**Fix.** The manual and the example use SQLite's default for WASI, whose lock is a folder, and remove that folder as the program starts. The manual asks for SQLite 3.47, whose release notes list a fix to the rollback of hot journals under that lock.

**What was rejected.** The host could remove stale locks itself, but it cannot tell SQLite's folder from one that a program means to keep. A VFS of our own, with locks in memory, would let readers share the database, but is more code to trust for the same safety.

**Test.** `test_a_connections_lock_keeps_others_out_and_ends_with_its_program`

**Cost.** Readers exclude each other. A program that still names `unix-none` has no locks, as anywhere.
