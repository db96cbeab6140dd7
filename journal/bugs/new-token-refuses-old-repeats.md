# Turning a callers' token on or off refused identical repeats

Script: `new-token-refuses-old-repeats`

Found by: a tester of the clients.

**How it showed.** Callers sent a bearer token, and ten payments got 202. After `upgrade --caller-token` the same ten requests got 422, and nothing could fetch their replies. After `--no-caller-token` it was the same, and a caller with no credentials got all ten.

**The cause.** A gateway takes out a token that it checks, and a replica hashed the credentials that were left. So the hash followed the gateway's settings.

**The mend.** From format 3 on the gateway says, beside the key, that it has checked a token, and gives that token's SHA-256. A replica hashes an unchecked bearer token by its SHA-256 too, and remembers the last eight that were checked.
If a repeat's credentials differ from its record's, the replica tries the forms that the same caller may have had before. It does not go by the guest's own settings, since a gateway learns those a moment later, and a stranger could come in between.

**The tests.** `CallersToken.*` and `test_repeats_get_their_replies_after_the_callers_token_is_turned_on_and_off`.

**The cost.** 33 bytes in the log, or a SHA-256 on each host, for each request that has both a key and a bearer token. [A later mend](replaced-token-refuses-old-repeats.md) took up what this one left.
