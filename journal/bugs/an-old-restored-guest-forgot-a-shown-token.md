# An old restored guest forgot a token that a request had shown

Script: `old-restored-guest-forgets-a-shown-token`. The scene was rebuilt from the tester's description.

Found by: a tester of [an earlier mend](a-restored-guests-secret-reached-no-controller.md). That mend had changed the scene of this bug's test, and taken the bug from the known issues, though it still stood.

**How it showed.** A guest was restored before its cluster had format 3, and the check of its callers' token was turned on then too. It had a reply of format 2, from when nobody checked that token.
In format 3 a request with another key showed the token, which was then replaced. A repeat under the new token got 422. Any other guest remembers a token that has been shown so.

**The cause.** The controller never had that token's text in format 3, so only a gateway could make its fingerprint. But a gateway learnt the secret for that only [from a 422](a-restored-guests-secret-reached-no-gateway.md), and a fresh key gets none.

**The mend.** The guest's record in etcd already had the secret, and every gateway reads that record. A gateway now takes the secret from there.

**The tests.** `test_an_old_reply_is_left_to_the_next_token_if_a_restored_guest_was_shown_the_first_with_another_key` fails without the mend. `UncheckedTokensOfAGuestRestoredInTheSecondFormat.AreRememberedIfShownWithAnotherKey` has the replica's part.

**The cost.** For such a guest, each request with a key and a checked token now has its fingerprint made, and not only those after a 422. No format changes.

**What is left.** The secret reaches a gateway only after two seats have run in format 3, and the controller has recorded their word. That is a moment, unless the controller or etcd is out of reach. A token that is shown only before that is still forgotten.
To mend that, a gateway would have to refuse such a guest's requests until then, which would stop a guest for want of a controller. That was not tried.
`UncheckedTokensOfAGuestRestoredInTheSecondFormat.OpenBugOpenNothingIfReplacedBeforeARepeat` is expected to fail, and has its first scene again.
