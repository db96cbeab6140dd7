# A failed timer still charged

Script: `failed-timer-still-charges`

Found by: a model's outside check of the tenants' manual, at 6b688480.

**How it showed.** A timer's handler wrote "charging" with a new key, and started a task that charged. Its commit then failed on a merchant's malformed URL. The card was charged four times in 10 s, under four keys that were never stored, in each of Go, Rust and JavaScript.

**Cause.** The SDKs dropped a failed transaction's writes, but not the work that it had started. JavaScript refused only a `fetch` that began inside the handler itself, so any `await` escaped that.

**Fix.** The manual teaches stored calls, which leave only with their commit. For the other way, each SDK now knows which transaction a piece of work stems from, in timers, requests and scans alike.

- Rust drops the tasks that a failed transaction has spawned. None of them has run yet.
- Go points the profiler's labels at the transaction, since those are the one thing that a goroutine inherits. The overlay hands them on through `time.AfterFunc`.
- JavaScript's engine hands an origin on through promises, and the runtime through timeouts.

Such work is also refused stored calls and webhooks, which the example acquirer commits from a timer's task. A visit that a scan makes again counts as failed, but earlier visits of the same transaction do not.

**A hole in that fix.** A model that read the change found it (`orphan-charges-through-a-timer`). The refused task did what is usual after a failed call, and committed a timer to try again. That timer's handler stemmed from no failed transaction, so one bill was charged under four keys in 8 s, in Go and in JavaScript. Such work may now set no timer and resend no webhook. Rust had dropped the task, and needed no change. The way "retry" of the test shows it in all three.

**What was rejected.** A hook that runs after the commit would have helped only programs that use it. Dropping the function of `tercet.Go` would have missed a plain `go`, and would leave a `WaitGroup` waiting for ever.

**Test.** `test_orphans`

**Cost.** A worker that is first started inside a transaction that fails can never call, and [a queue can pass the refusal on to sound jobs](a-failed-transaction-poisons-a-queue.md). Work that is handed to an older worker through a queue is not seen, and neither is a plain record that such work commits and other work later acts on. C has no tasks, and already refuses a call while writes are open.
