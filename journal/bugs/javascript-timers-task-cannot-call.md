# The task of a JavaScript timer cannot call

Script: `javascript-timers-task-cannot-call`

Found by: a model's outside check of upgrades and the SDKs.

**How it showed.** A task that began with `fetch`, as the manual advises, always threw.

**Cause.** An `async` function runs at once, and so inside the timer's transaction.

**Mend.** There `fetch` is put off until the transaction has ended, and fails unless that has committed.

**Test.** `test_the_task_of_a_javascript_timer_calls_only_if_that_commits`

**Cost.** None.
