# Restart on crash lets an upgrade empty a ledger

Found by: a model's reading of the manual of 0.3.0. [A later audit](../the-known-bugs-of-0.3.0-today.md) showed it on real processes, in three runs of three.

**How it shows.** A guest has `--restart-on-crash`, writes a log to a file, and keeps its ledger in memory. A plain upgrade succeeds, and the ledger is empty. Without the flag, that upgrade is refused.

**Cause.** `Supervisor::would_lose_memory` takes the flag as the tenant's word that the files are enough, once any file has a byte. That came with [an earlier fix](log-file-lets-an-upgrade-empty-a-ledger.md). But a tenant may give the flag only so that a crash does not halt the guest, as the known issues advise.

**Not fixed, and no fix was built.** The host cannot tell a log from a database, so a fix needs a word of its own, which says that the files are all of the state. Every guest on SQLite or on the store now upgrades by this flag alone, as the manual teaches. Each would be refused until it gave the new word, so the rule could hold only for guests that are deployed from then on. Refusals are part of a replica's state, so it would also need a rule of the format.

**Test.** `test_a_log_file_beside_restart_on_crash_lets_no_upgrade_empty_a_ledger` in `tests/languages/test_open_upgrades.py`, which is expected to fail.
