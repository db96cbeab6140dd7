# A token that no replica had taken refused old repeats

Script: `unlogged-token-refuses-old-repeats`

Found by: a tester.

A request came with a bearer token that nobody checked. The check was turned on with that token, which was then replaced. [A repeat with the new one should get its reply](replaced-token-refuses-old-repeats.md), and got 422 in two cases.

| how it showed | the cause | the mend |
| --- | --- | --- |
| A seat was down for both changes, and the guest was restored from a backup of that time. | The logged hashes were parked, and a backup had only those that the guest had taken. | It has those that wait too. |
| The guest had no working gateway for both changes. | Only a gateway that has seen a token logs it, and the settings keep no former one. | **Not mended.** |

The second needs the former hashes in the guest's settings. Those are sealed, and a rebuild takes a change of token on one host's word, so that host could name any stranger's token as a former one, and open that stranger's replies.
That was not worked out, and no mend was built. Meanwhile the tenant can bring the former token back for a moment with `tercet caller-token --overlap`, and the gateway logs it.

**The tests.** `CallersToken.ABackupHasOneThatTheGuestHasYetToTake`. `test_a_token_that_came_and_went_while_the_gateway_was_down_leaves_its_replies_to_the_next` shows the second, and is expected to fail.

**The cost.** None.
