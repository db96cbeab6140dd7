# A call that was sent again looked refused

Script: `moved-call-is-declined-but-charged`

Found by: a tester of the clients

**How it showed.** A guest was moved, or its gateway killed, while its calls to a bank were open. Of 40 cards that were charged, 22 holders were told "declined".

**The cause.** The new gateway sends an open call again, with the same key. A server that is still at work on the first sending answers 409, and that became the call's one result. The guest cannot know that its call was sent twice.

**The mend.** A gateway knows which calls the guest made before its epoch began. For those it takes no answer that speaks only of one sending: 408, 409, 425, 429 or 503. It asks again, no sooner than `Retry-After` says, until it gets another, and gives status 0, which leaves the outcome open, if the timeout comes first.
It also leaves `Idempotent-Replayed` out of such a result, since the guest repeated nothing.

**The tests.** `OutboundCallerTest.ACallThatMayHaveBeenSentIsRepeatedUntilItsServerSaysHowItEnded`, `OutboundCallerTest.IfItNeverDoesTheOutcomeIsUnknown`, and `test_a_card_is_not_declined_because_the_bank_is_still_at_work_on_the_first_sending` on real processes.

**The cost.** If one of those statuses is the true and lasting answer to a call that was open at a change of gateway, the guest hears of it only as status 0, at the call's timeout. The two cannot be told apart, unless the server marks its replays with `Idempotent-Replayed`, as Tercet and Stripe do.
`test_a_call_that_is_open_at_a_move_gets_its_true_409` in `test_open_calls.py` shows it, and is expected to fail.
