# An order waited for a dead leader

Script: K58

Found by: a model's reading of the project's known issues.

**How it showed.** A command hung for two minutes.

**Cause.** It waited on one silent connection.

**Mend.** Meanwhile it asks the other controllers whether they lead. The outcome is still unknown, except that an upgrade goes on with the new leader.

**Test.** `cluster.true_words.Commands`

**Cost.** One request to each other controller for every 5 s of waiting.
