# A token that had replies was pushed out

Script: `unlogged-token-refuses-old-repeats`, of which this is what [an earlier mend](known-tokens.md) left.

Found by: the author of that mend, as a known issue.

**How it showed.** A reply was recorded for a bearer token that nobody checked. The check was turned on with that token, and then turned off and on with a hundred others. A repeat under the last of them got 422. A restore and 64 later tokens did the same.

**The cause.** A replica remembers 64 tokens, and dropped the oldest, whether or not it had replies.

**The mend.** A record whose only credential is a token shows whose it is. So before a replica drops a token, it looks at its 16,384 oldest replies. Of its 32 oldest tokens, it drops the first that has none of those. If all have some, it drops the oldest, as before.

**The tests.** `UncheckedTokens.AreRememberedThoughTheCheckIsTurnedOnAgainWithManyOthers`, which was expected to fail, and `UncheckedTokens.ThatAllHaveRepliesLeaveRoomForTheNewest`.

**The cost.** From its 65th token on, each new one costs a guest 100 instructions for each reply that is looked at, which is 2 ms at most. Each token that is kept in this way shortens the stay of the others by one, to 32 later tokens at the least.

**What is left.** A token can still be pushed out in these cases.

| case | why it stays |
| --- | --- |
| Its first tries had other credentials too, such as a cookie. | A record has one sum of them all. `UncheckedTokens.OpenBugArePushedOutIfTheirRepliesHaveOtherCredentialsToo` shows it. |
| Its replies are not among the oldest 16,384, or 32 later tokens have replies too. | The look, and the list, need a bound. |
| It has only replies from when it was checked, and is shown after the check has been turned off. | Those records are the same for all of a guest's tokens. |
| It came and went, with 8 to 16 later ones, while the guest had no gateway. | The controller sees no replies. It would have to keep any number of tokens, or refuse to revoke one. |
