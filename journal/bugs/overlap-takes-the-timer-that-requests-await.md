# An overlap takes the timer that requests await

Script: `overlap-takes-the-timer-that-requests-await`

Found by: a model's check of the mends of upgrades.

**How it shows.** Five requests charge their cards, and wait for a stored timer to book them. All get 502. With `--no-overlap` the upgrade is refused.

**Cause.** Only the new program gets stored timers.

**It is open.** Commit f16138a7 built the last two of these options, and [was undone](giving-an-old-program-timers.md).

| option | verdict |
| --- | --- |
| The old program gets every timer while it has a request | Only reasoned. It would take the new program's batches, and one long report would keep old code running every job for 120 s. |
| The timer fires in both programs | Only reasoned. It breaks "exactly once". |
| The old program gets a timer that it set and did not follow with a reply | All five got 200. But if the new program sets the same name, one of the two batches is lost. |
| A program that has replied to a timer finishes first, and gets timers meanwhile | That saved both, from the second batch of a program's life. But one long poll ended its overlaps for good. |

**Test.** `test_charged_requests_that_await_a_stored_timer_are_answered_in_an_overlap` is expected to fail.
