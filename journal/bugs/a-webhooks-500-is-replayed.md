# A guest's 500 is replayed to every attempt of a webhook

Open.

Found by: a model's outside check of clients.

**How it showed.** A guest answered another's webhook with 500 once. It saw one of five attempts, and the sender gave up with `lastStatus` 500.

**Cause.** Two promises meet. A webhook keeps one key, even when resent (P80), and a guest sees each key once, whatever it replies (P35).

**Options.** A new key after a replayed failure breaks P80. Not recording a 5xx breaks P35. Under either, a guest that books an event and then throws books it again. Only the receiver knows that it did nothing, and it can say so with `Tercet-Nothing-Done`. The code is unchanged, and webhooks.md now says this.

**Why no mend exists.** One guest fails before it books the event. Another books it, perhaps only in memory or by a call, and then fails. Their replies are the same, and in a concurrent server a host cannot tell which request changed what. The first needs a second delivery, and P35 forbids one for the second.

**Test.** `test_a_guest_that_failed_at_a_webhook_gets_it_again` is expected to fail. `test_a_guest_that_did_nothing_with_a_signed_webhook_gets_it_again` shows that this way out works.
