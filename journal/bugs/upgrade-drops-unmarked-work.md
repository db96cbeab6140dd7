# An upgrade drops unmarked work

Known issue: K11. Scripts: `requests-calls-use-up-an-upgrades-patience`, `upgrade-drops-a-rust-jobs-first-pieces`

Found by: a model's outside check of the limits that the documents admit, and one of upgrades.

**How it showed.** A goroutine or a promise that slept after its reply never booked, though the upgrade succeeded. So it was for a short chain after a request with many calls, and for the first tasks of a Rust job.

**Cause.** The host took every timeout for a ticker. A request's own calls used up the four links. Rust began to mark tasks only after its jobs' first turn.

**Mend.** [Work is told from jobs by its origin](../work-that-an-upgrade-cannot-see.md). Links count only once requests and marked work are done. Rust marks from the start of `serve`.

**Test.** `WorkAfterAReply`, and the four tests of unmarked work in `test_tellers.py`. Rust's part has only its script.

**Cost.** An endless job that a request began, or a long timeout that was never cleared, has upgrades refused until they have `--discard-memory`. A Go program dumps its stacks in each upgrade.
