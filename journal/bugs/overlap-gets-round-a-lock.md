# An overlap gets round a lock, and runs a job twice

K30, and the rest of `overlap-keeps-an-old-job-running`.

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** One order was charged twice despite its mutex. A job's payouts were made by both programs.

**Cause.** Locks and jobs are in memory, which the two programs do not share.

**Mend, in part.** A program that has said `tercet_mark_exclusive(true)` finishes first. The SDKs say so for Go's mutexes, and for jobs that pay in Go, Rust and JavaScript. [The design](../locks-and-jobs-in-an-overlap.md) says what they miss.

**Test.** `test_a_mutex_that_is_held_across_a_call_holds_through_an_upgrade`, the five `…_does_not_run_in_two_programs`, and `ExclusiveProgram.OverlapsOnlyOnceItHasLetGo`.

**Cost.** Such programs' upgrades hold requests, and are refused if a call outlasts the limit, or a job's calls never pause.
