# An upgrade cut short a job that collects garbage

Script: none. `test_an_upgrade_lets_a_job_that_collects_garbage_finish` showed it.

Found by: a developer, while undoing [a watchdog](go-watchdog-lets-an-upgrade-cut-a-job-short.md). Commit 9f02c04a has it too.

**How it showed.** A Go guest confirmed a request, and a goroutine worked on it. An upgrade meanwhile succeeded at once, and the work was never booked.

**The cause.** Go's runtime polls its sockets, without waiting, several times in each garbage collection. After 64 such looks a server counts as waiting, since some servers never do anything else. An upgrade took that to mean that it had finished.
Two relatives: an event loop in any language that polls between the slices of a job, and a new Go program that took over in the middle of a migration, whose failure was then not undone.

**The mend.** A server that has ever blocked for a request, or has Go's runtime, is expected to block when it has nothing to do. Its looks end the wait only if it sleeps between them, or does next to nothing. listening.md has the rule.
Any other server is treated as before. So is every server until its guest has format 3. Which requests a server is given, and when, has not changed.

| another way | why not |
| --- | --- |
| Count only looks that come in quick succession. | A server that only polls may do a chore between two looks, and could never be upgraded. And an idle collector looks after each goroutine's stack, so 64 in a row prove nothing. |
| Wait for 5 s, and then go on. | It cuts short any job that is longer. |

**Tests.** `test_an_upgrade_lets_a_job_that_collects_garbage_finish`, `test_an_upgrade_is_undone_if_a_job_that_collects_garbage_fails_beside_serve`, and the tests from `Listening.AnUpgradeWaitsForAJobThatLooksAtItsSockets` on.
The first demanded that one upgrade succeed during a job of 8 s, though an upgrade waits only for 5. It now allows one refusal, for that reason alone. The job must be booked as before.

**The cost.**

- Requests wait while such a job ends, for up to 5 s. If it takes longer, the upgrade is refused.
- A Go guest that never rests [needs `--force`](busy-workers-bar-an-upgrade.md), as it did already if it made no garbage. As a new program it takes over after 5 s, [if it still collects garbage then](a-warm-up-never-takes-over.md).
- A server that once blocked for a request, and now only spins, has finished after 4 s. If it also works between its looks and never sleeps, it needs `--force`: nothing tells it from one with a long job.
- Format 3 has three more fields in an upgrade's order, and a byte in a server's process.

A server that only polls gives no sign of when its job ends, and a job that sleeps is waiting. An upgrade waits for neither, as before. Nor does it wait beyond 4 s for a job whose slices are all under 32,000 instructions.
