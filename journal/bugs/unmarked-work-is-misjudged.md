# Unmarked work is misjudged

Scripts: `upgrades-question-crashes-a-go-guest`, `woken-javascript-job-blocks-every-upgrade`, `shared-promise-hides-a-requests-work`, `go-jobs-goroutine-pays-twice-amid-a-save`, `overlap-drops-all-but-four-captures`

Found by: a model's outside check of [the mend of K11](upgrade-drops-unmarked-work.md), which caused the first two.

**How it showed.** An upgrade crashed a Go guest with 20,000 goroutines. A JavaScript job that a request woke passed for work, and the reverse. A Go job's new goroutine paid twice amid a save. An overlap made 5 of 10 captures.

**Cause.** The dump of stacks had no bound. A continuation took the origin of the event that settled its promise. Every goroutine younger than the save passed for its own. Calls after timeouts all count as one chain.

**Mend.** Past 1 MiB, Go counts its goroutines instead. Each reaction of a promise carries its origin. Only the saver's children belong to the save.
The last is open: to count no links for such work would let a job that a request began pay beside its successor for 120 s.

**Test.** `test_a_go_program_with_a_crowd_of_goroutines_outlives_a_refused_upgrade`, and JavaScript's tests of unmarked work. The fourth has only its script. `test_an_overlap_lets_unmarked_work_make_more_than_four_calls` is expected to fail.

**Cost.** A few instructions for each promise.
