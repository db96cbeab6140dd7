# Two merged registers hid each other's packed withdrawals

Found by: a model that read the merge of two registers. It was not shown on real processes, and no release had it.

**Cause.** The suspicion was that two pages with one key are not united. Unrelated registers number their pages at random, so that happens only between two lines of one register. But a search for a name stops at its last entry in a tenant's pages. So if both registers had packed withdrawals from one name, a restore saw only one side's.

**Fix.** A merge unites pages of one key, and writes the withdrawals of both sides into every entry of that name.

**Test.** `RegisterChoice.PagesOfOneKeyKeepTheRecordsOfBoth` and `RegisterChoice.PackedWithdrawalsFromOneNameAreUnitedInWhicheverPageIsRead`
