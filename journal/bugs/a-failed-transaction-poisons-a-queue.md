# A failed transaction poisons a queue

Script: `failed-transaction-poisons-a-queue`

Found by: a model that read [the fix which caused it](a-failed-timer-still-charged.md). **It is still open.**

**How it showed.** A JavaScript program limited its calls to the bank with `p-queue`. One transaction added a job and failed. Ten other orders committed, added their jobs outside any transaction, and got 200. The `fetch` of each was refused, so none was charged.

**Cause.** Such a queue has no worker. The end of one job starts the next, so the failed transaction's origin passes from job to job until the queue is empty. By reading, a Go pool that starts its workers on demand does the same, and in Rust such a worker is dropped.

**What was tried.** One option was built and run.

- *Refuse only an origin's first call.* All ten orders were then charged. But a task that simply tried its call again charged one bill, whose commit had failed, under four keys in 8 s.

These were rejected by reasoning.

- *Refuse only for timers and scans.* A request whose transaction has failed would charge again.
- *Hand no origin on through `finally`.* A task's own `finally` could then call, and a queue that uses `then` would stay poisoned.
- *Give a function the origin of the work that made it.* That helps a queue of functions, but not a queue of orders. A failed task that uses a client which sound work has made would escape.
- *Drop the failed task, as Rust does.* The queue would wait for ever for the end of its job, with no error.

No rule of inheritance can serve both. Take `while (keys.length) await charge(keys.shift())`, begun in a transaction that fails. Its second key may come from that transaction or from a sound one, and the code that runs is the same. Only following each value through the program could tell them apart.

**Why the fix stays.** The old bug charged a card again and again with no error. This one throws in the program, moves no money, and needs a job that was added inside a transaction. The manual now says to add none there.

**Test.** `test_orphans`, the case on a queue, which is expected to fail
