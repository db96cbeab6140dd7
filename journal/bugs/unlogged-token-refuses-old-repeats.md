# A token that no replica had taken refused old repeats

Script: `unlogged-token-refuses-old-repeats`

Found by: a tester.

A request came with a bearer token that nobody checked. The check was turned on with that token, which was then replaced. [A repeat with the new one should get its reply](replaced-token-refuses-old-repeats.md), and got 422 in two cases.

| how it showed | the cause | the mend |
| --- | --- | --- |
| A seat was down for both changes, and the guest was restored from a backup of that time. | The logged hashes were parked, and a backup had only those that the guest had taken. | It has those that wait too. |
| The guest had no working gateway for both changes. | Only a gateway that has seen a token logs it, and the settings keep no former one. | The assignment keeps the last six that `tercet caller-token` took away, and a gateway logs them before any request. |

They are not in the settings, because a rebuild takes a change of token on one host's word. That host could then name a stranger's token as a former one.
So a rebuild forgot those that no gateway had logged, until [a later mend](known-tokens.md).

**The tests.** `CallersToken.ABackupHasOneThatTheGuestHasYetToTake`, and `TokensWithoutAGateway` in `test_upgrades.py`.

**The cost.** An assignment has one more field. Once a guest's token has been replaced, each of its new gateways seals one more batch, and the first requests wait a tick for it.
