# A new gateway logs its tokens too late

Script: `new-gateway-logs-its-tokens-too-late`

Found by: a tester of [the mend for tokens that no gateway had logged](unlogged-token-refuses-old-repeats.md). **It is open.**

**How it shows.** A reply is recorded for a bearer token that nobody checks. The check is turned on, with that token, while the gateway is down. The gateway returns, and the idle guest is backed up and restored with another token.
Every repeat then gets 422. After a rotation with `--overlap` in place of the restore, the repeats of the first batch do.

**The cause.** A new gateway logs the tokens that are in force only behind its first requests, unless the guest has former ones.

**Not tried.** It could log them at once, for one more batch at each change of gateway. That batch would also be a restored guest's first input, which starts the time for its unfinished work.

**The test.** `test_a_token_that_was_turned_on_without_a_gateway_leaves_its_replies_to_a_restored_guest` is expected to fail.
