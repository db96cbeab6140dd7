# A restored guest's secret reached no controller

Script: `new-token-refuses-old-repeats`, of which this is what [an earlier mend](a-restored-guests-secret-reached-no-gateway.md) left.

Found by: the author of that mend, as a known issue.

**How it showed.** A guest was restored before its cluster had format 3. It had a reply of format 2, for a bearer token that nobody checked. The check was turned on with that token, and the token was replaced before any such reply had been asked for. A repeat under the new token got 422.

**The cause.** The controller keeps a fingerprint of each token's header, which it makes when the tenant gives the text. For this guest only the replicas had that fingerprint's secret.

**The mend.** Such a guest's replicas name the secret in their reports, from format 3 on. The gateway passes it on once two seats agree, and the controller keeps it in the guest's record. After a rebuild it hears it again.
A token that comes before the secret waits in the leader's memory, and gets its fingerprint when the secret has come. No text is stored.

**The tests.** `test_an_old_reply_is_left_to_the_next_token_in_a_guest_that_was_restored_in_the_old_format`, `AnOldRestoredGuest.*`, and `UncheckedTokensOfAGuestRestoredInTheSecondFormat.AreRememberedIfReplacedBeforeARepeat`.
That one took the place of a test that was expected to fail, but has another scene. [The first scene still failed](an-old-restored-guest-forgot-a-shown-token.md).

**The cost.** In format 3, a byte in each report of a replica or a gateway, and 32 more for such a guest. Each guest's record has one more field.

**What is left.** The token must be given and replaced while no two of the guest's seats have run since the format rose, or since a rebuild. If the leader is lost before they do, the text is lost with it, and the repeat gets 422. It does so too in the moment between their return and the logging of the fingerprint.
To mend the first, the controller would have to store a token's text, or refuse to revoke one while a guest is down. `AnOldRestoredGuest.OpenBugLosesThoseWithItsLeader` shows it.
