# A Go guest's save hung on a call that was overdue

Script: `go-save-hangs-on-a-call-that-is-overdue`

Found by: a tester

**How it showed.** A guest's workers made calls under deadlines, and its save cancelled them and waited. It stalled for 10 s, and the upgrade was undone.

**The cause.** Past its deadline, a call [waits for the gateway's result](a-pause-used-up-a-calls-timeout.md). If the word to save came first, none could come.

**The mend.** The word to save ends that wait, with the usual timeout.

**The test.** `test_a_save_can_wait_for_a_call_that_is_overdue`.

**The cost.** None.
