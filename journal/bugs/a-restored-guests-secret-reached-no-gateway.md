# A restored guest's secret reached no gateway

Script: `new-token-refuses-old-repeats`, of which this is what [an earlier mend](known-tokens.md) left.

Found by: the author of that mend, as a known issue.

**How it showed.** A guest was restored before its cluster had format 3. It had a reply of format 2, for a bearer token that nobody checked. Once the check was turned on with that token, the repeat got 422.

**The cause.** The record has a keyed fingerprint of the header's text, which only a gateway sees. The secret of that fingerprint came with the backup, so only the replicas had it.

**The mend.** A restored guest's replica that refuses a checked key with no fingerprint adds the secret to its 422. The gateway that read the request keeps the secret, and gives the client 503 instead. From then on it makes the fingerprint.
The secret goes in a header that no guest may send and that no gateway passes to a client. A gateway takes none from a replayed reply, which a forged backup could hold.

**The tests.** `UncheckedTokensOfAGuestRestoredInTheSecondFormat.*` and `test_an_old_reply_can_be_fetched_from_a_guest_that_was_restored_in_the_old_format`.

**The cost.** For such a guest, the first repeats that would get 422 at each gateway get 503, even a stranger's. A request with a key and a checked token costs one more SHA-256, and a lock.

**What it left.** The repeat still got 422 if the token was replaced before any such repeat had come. [A later mend](a-restored-guests-secret-reached-no-controller.md) took that up.
