# A pause timed out calls that were answered

Script: `pause-times-out-answered-calls`

Found by: a model's outside check of the core.

**How it showed.** Two hosts froze, and 26 of 100 charges with long answers ended as timeouts.

**Cause.** No result was sealed, so the room stayed full, and responses lay unread while their timeouts ran.

**Mend.** Once a response has asked for room, the time in which its guest takes no results is added to its timeout. A sibling's reply that has come does not time out while it awaits room, and then has 3 s to be fetched again. If the callee has forgotten it by then, the call ends at once. At first it kept its room for those 3 s, and hundreds queued behind it (`lost-replies-block-a-siblings-reads`, which a model's test of this mend found).

**Test.** `PlannedSteps.a_pause_does_not_time_out_responses_that_wait_for_room`, `AReplyThatCameInTimeDoesNotTimeOutWhileItAwaitsRoom`

**Cost.** A server that stalls in such a pause is given up that much later.
