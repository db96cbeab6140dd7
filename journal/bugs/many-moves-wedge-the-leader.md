# Many moves wedged the leader

Script: `many-moves-wedge-the-leader`

Found by: a model's outside check of the code against outside specifications.

**How it showed.** After 150 moves during one slow commit, etcd refused the next transaction, and the leader repeated it for ever.

**Cause.** `CommitChain::amend` grew one step without bound.

**Mend.** It begins a new step where the transaction would pass etcd's limits. A leader whose transaction has too many writes all the same, and fails, resigns.

**Test.** `ActionLogTest.ManyEntriesWithNoChangeTakeSeveralTransactions`. The resignation has no test.

**Cost.** None.
