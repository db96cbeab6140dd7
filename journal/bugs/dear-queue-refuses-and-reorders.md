# The bound on the queue behind dear requests refused and reordered cheap ones

Scripts: `large-request-overtakes-its-pipeline`, `meter-refuses-behind-a-short-report`, `polling-job-makes-a-pause-refuse`

Found by: a model's outside check of the last mends. No release had these bugs.

**How it showed.**

- Behind a request of 0.8 s, a large request overtook a small one that was ahead of it on its connection.
- After one charged slip, each request of 1.3 s got 324 cheap ones refused.
- Beside a job that looked for input every 10 ms, an upgrade refused about 550 requests. With a replica down, 2,927 of 4,000 were refused.

**Cause.** [A mend for bursts of dear requests](burst-of-dear-requests-shuts-a-guest.md) left requests unsealed while many were queued behind a long computation. What is unsealed for 2 s is refused, and large requests wait apart.

**Mend.** That bound is gone. These made five bugs in it, with `charged-guest-lets-a-dear-burst-in` and [`one-report-refuses-cheap-requests`](one-report-refuses-cheap-requests.md).
A condition for each script would have left the cause: the gateway guessed the price of requests that had not run.

**Test.** `DearGuest.HasWhatIsAdmittedSavedAtOnceHoweverLongItsQueue`

**Cost.** A burst of dear requests shuts a guest for over a minute again, as in 0.2.0. That takes an overload, answers nothing wrongly, and has a remedy in `--rate-limit`.
