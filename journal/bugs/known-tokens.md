# Four ways to forget a callers' token

Scripts: `unlogged-token-refuses-old-repeats`, `first-spelling-of-a-token-shuts-out-old-repeats` and `new-token-refuses-old-repeats`, of which these are what the earlier mends left.

Found by: the authors of those mends, as known issues.

A reply is recorded for a bearer token that nobody checks. The check is turned on with that token, which may then be replaced. A repeat should get its reply, and got 422.

| it did if | the cause | the mend |
| --- | --- | --- |
| The token came and went while the guest had no gateway, and then etcd was lost. | Only etcd had the former tokens. | A replica config's seal carries them, and covers them. A rebuild takes them only under that seal, or from two disks. |
| Seven more tokens came while it had no gateway, or eight tokens and spellings at any time. | The controller kept six former tokens and a replica eight, and both dropped the oldest. That is the one most likely to have such replies. | The controller keeps 16, and no later token pushes out one with which the check was turned on. A replica keeps 64, and drops first those that the controller no longer names. |
| The reply was of format 2, and the token was replaced before any request with a key had shown it. | Its record has a fingerprint of the header's text, which only a request brought. | The controller has the text when the tenant gives it. It keeps the fingerprint of `Bearer TOKEN`, and a gateway logs that. |
| The reply was of format 2, and the guest had been restored. | The secret of that fingerprint was only in its state. | The child that checks a backup hands it over, and it goes into the settings. |

`src/common/model/known_token.h` has the controller's rules. A token counts only once it has been in force, and not when an upgrade is ordered with it.

**The tests.** `test_it_leaves_them_to_the_next_though_etcd_is_lost`, `test_it_leaves_them_to_the_last_of_many`, `test_an_old_reply_is_left_to_the_next_token_*`, `UncheckedTokens.*` and `Seals/Forgery.OfAFormerCallersToken*`.

**The cost.** Up to 16 tokens in an assignment and in each batch that logs them, and 2.7 KB in a replica config. A restored guest's gateway makes the old fingerprint for each request with a key and a checked token.
Once the check is turned off, a replica takes up to 64 former tokens for its callers', where it took eight.

## What is left

Each ends when the reply's key expires. Until then the reply can be fetched with its own token while the check is turned off.

| the repeat still gets 422 if | why |
| --- | --- |
| The reply is of format 2, and the token is replaced before any request with a key has shown it. And the check was turned on before format 3, or the first try did not write `Bearer` with one space. | No mend is possible. Nothing has kept the text, and neither hash can be made from the other. To accept any record would give one caller another's reply. |
| The reply is of format 2, and the guest was restored before its cluster had format 3. The token is given and replaced before the guest has run in format 3, and the controller's leader is lost meanwhile. | [The rest of this case is mended](a-restored-guests-secret-reached-no-controller.md). No token's text is stored. |
| The reply is of format 2, and the guest was restored before its cluster had format 3. The check was turned on before that too, or the first try did not write `Bearer` with one space. Requests with a key show the token only before their gateway has the guest's secret, and it is then replaced. | [The rest of this case is mended](an-old-restored-guest-forgot-a-shown-token.md). A gateway does not wait for a controller. |
| The token has been pushed out. That takes 8 to 16 later ones while the guest has no gateway, or dozens in all. One that turned it on itself is safe until eight others have done so, or the guest is restored. A replica [keeps one whose replies it can recognise](a-token-with-replies-was-pushed-out.md). | Each list needs a bound, and a tenant must always be able to revoke a token. |

Three ways to do without the bound were dropped on paper.

| idea | why not |
| --- | --- |
| Keep each token until the keys of its time have expired. | A tenant could then grow an assignment, every replica config and the work for each 422 without limit. |
| Forget only the tokens that have no replies, or mark their records when the check comes on. | A record has one sum of all its credentials, so a replica cannot tell whose it is. That takes 8 more bytes for each key, and a pass over all keys at each change. It would not help while the guest has no gateway, nor for records of format 2. |
| Refuse a new token while the list is full. | A token that has leaked would stay in force, or a guest stay open to all. |

The tests named `UncheckedTokens*.OpenBug*` and `AnOldRestoredGuest.OpenBug*` show what is left.
