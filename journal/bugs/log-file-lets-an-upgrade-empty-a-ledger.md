# Log file lets an upgrade empty a ledger

Script: `log-file-lets-an-upgrade-empty-a-ledger`

Found by: a model's outside check of the limits that the documents admit, at 7e8ce1c3.

**How it showed.** An upgrade took a ledger from 10 payments to none.

**Cause.** Any byte in a file passed for saved state.

**Mend.** It takes a store, a write in the save, or `--restart-on-crash`.

**Test.** `test_a_file_is_no_word_that_memory_may_go`

**Cost.** A guest on SQLite needs that option. It needs format 5.
