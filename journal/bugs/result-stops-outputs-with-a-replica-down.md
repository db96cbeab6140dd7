# A result stopped a guest's outputs while a replica was down

Script: `result-stops-outputs-with-a-replica-down`, and K81. Mended for webhooks only.

Found by: a model's outside check of the promises about time.

**How it showed.** One of three hosts died with no spare. A webhook's result came, and an unrelated reply never left.

**Cause.** No result was parked, since a timer may be racing it. A gateway could not tell a webhook from a call of the program.

**Mend.** From format 5 a call says whether it is a webhook, and its result repeats that in the log, where a new gateway finds it. Such a result is parked. The outbox sends no webhook again while an attempt is open, so the wait causes no duplicate.

For the program's own calls, each choice breaks a promise. To deliver the result takes a time from two replicas. To park it lets the guest's timeout run out on a payment that was made in time. To stop the guest holds its outputs, which costs only time. `sim.open-bug.outputs-behind-a-result` shows that.

**Test.** `SeatDown.test_a_timer_fires_behind_the_result_of_a_webhook`, `OutboundCallsTest.OnlyAWebhooksResultSaysThatTheProgramDoesNotWaitForIt`

**Cost.** A byte for each webhook, and ten for its result. A result that a review supplies still stops the guest.
