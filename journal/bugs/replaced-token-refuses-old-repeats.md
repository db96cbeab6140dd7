# A token that was turned on and then replaced refused old repeats

Script: `new-token-refuses-old-repeats`, of which this is what [the first mend](new-token-refuses-old-repeats.md) left.

Found by: a tester of the clients.

**How it showed.** A request came with a bearer token that nobody checked. The check was turned on with that token, and the token was replaced. The repeat got 401 with the old one and 422 with the new.
A reply that was recorded in format 2, under a checked token, got 422 once the check was turned off.

**The cause.** A replica knew only the tokens that had come with a key. It cannot go by its settings, since `tercet caller-token` changes those outside the log.

**The mend.** In format 3 a gateway logs the hash of each token that it checks: at once after a change, and otherwise with its first batch. A caller with a checked token may have the replies of the last eight.

**What is left.** A reply that was recorded before format 3, under a token that nobody checked, gets 422 once the check is turned on. Its record has a keyed hash of the token's text, and a gateway that checks a token gives the replicas only its SHA-256.
[A later mend](a-reply-of-format-2-was-shut-out-by-the-check.md) took that up.

**The tests.** `test_a_reply_can_be_fetched_after_the_callers_token_is_turned_on_and_then_replaced` and `CallersToken.*`.

**The cost.** A fourth kind of input in the log, of 34 bytes. A change of token takes a batch, and the requests of that tick wait for the next.
