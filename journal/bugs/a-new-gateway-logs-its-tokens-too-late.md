# A new gateway logged its tokens too late

Script: `new-gateway-logs-its-tokens-too-late`

Found by: a tester of [the mend for tokens that no gateway had logged](unlogged-token-refuses-old-repeats.md).

**How it showed.** A reply was recorded for a bearer token that nobody checked. The check was turned on, with that token, while the gateway was down. The gateway returned, and the idle guest was backed up and restored with another token.
Every repeat then got 422. After a rotation with `--overlap` in place of the restore, the repeats of the first batch did.

**The cause.** A new gateway logged the tokens in force only behind its first requests, unless the guest had former ones.

**The mend.** It logs them at once, unless the guest is new and so has no replies. It vouches for no backup of a state that lacks that batch. A restored guest does not count the batch as its first input.

**The tests.** In `TokensWithoutAGateway`, `test_a_token_that_was_turned_on_without_a_gateway_*` and `test_it_leaves_them_to_the_first_request_*`.

**The cost.** Each new gateway of a guest with a token seals one more batch, and the first requests wait a tick for it. A backup waits for that batch too, and so for the end of a suspension.
