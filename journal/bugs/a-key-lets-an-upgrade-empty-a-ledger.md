# A key lets an upgrade empty a ledger

Known issue: K5

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** A guest with a ledger in memory and one key in the store lost the ledger in a plain upgrade.

**Cause.** The key was taken for proof that the store held everything.

**Mend.** Only a save or the tenant's word lets memory go: `--discard-memory`, `--force`, `--restart-on-crash` or `--overlap`.

**Test.** `test_one_key_in_the_store_is_no_word_that_memory_may_go`, `LedgerInMemory`

**Cost.** A guest on the store that was deployed without `--restart-on-crash` needs it at its next upgrade.
