# An overlap took the timer that requests awaited

Script: `overlap-takes-the-timer-that-requests-await`

Found by: a model's check of the mends of upgrades.

**How it showed.** Five requests charged their cards, and waited for a stored timer to book them. All got 502. With `--no-overlap` the upgrade was refused.

**Cause.** Only the new program got stored timers.

**Mend.** `AwaitedTimers` keeps two signs of such a wait, and `Supervisor::may_take_timer` replaces two separate tests of who gets a timer.

| option | verdict |
| --- | --- |
| The old program gets every timer while it has a request | Only reasoned. It would take the new program's batches, and one long report would keep old code running every job for 120 s. |
| It gets a timer that it set and did not follow with a reply | Built. It mends the script's case. Under load the new program sets the same name, and one of the two batches is lost. |
| A program that has replied to a timer finishes first, and gets timers meanwhile | Built too. It mends that case, from the second batch of a program's life. |

**Test.** `AwaitedTimer.*` and `test_charged_requests_that_await_a_stored_timer_are_answered_in_an_overlap`.

**Cost.** A program that has once replied to a timer, even in a long poll, no longer overlaps. Its upgrades hold requests, and are refused if one outlasts `--time-limit`. Up to 16 KiB of state. It needs format 5.

**What is left.** A program that has never replied straight from a timer still loses a batch if the new one sets that name too, if a handler or the start set the timer, or if it falls due while the old one has as many calls as requests open. The first has an expected failure in `AwaitedTimer`. Firing in both programs would break "exactly once".
