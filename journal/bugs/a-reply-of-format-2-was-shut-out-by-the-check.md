# A reply of format 2 was shut out by the check of the callers' token

Script: `new-token-refuses-old-repeats`, of which this is what [the second mend](replaced-token-refuses-old-repeats.md) left.

Found by: a tester of the clients.

**How it showed.** A reply was recorded before format 3, for a bearer token that nobody checked. In format 3 the check was turned on with that token, and the repeat got 422.

**The cause.** The record has a keyed fingerprint of the header's text. A gateway that checks a token gives the replicas only its SHA-256, and the one cannot be made from the other.
To log the text would give every host the token, and to accept any record would give one caller another's reply.

**The mend.** The gateway has the text, and the guest's seed, from which the fingerprint's key is derived. So it makes the fingerprint itself, and puts it in the key behind the hash. That tells a host no more than the hash does.
A replica remembers it with the hash, in backups too, so that a token which replaces this one opens the same replies. `Fingerprinter` and `derive_secret` have moved to `common/model` for this.

**What it left.** [A later mend](known-tokens.md) took up most of this. Both cases end when the keys of format 2 expire, which is after a day unless the tenant has chosen otherwise.

| the repeat still gets 422 if | why |
| --- | --- |
| The token is replaced before any request with a key has shown it to the check. | The replicas have had no fingerprint of it, and the settings have only its hash. If no request at all has shown it, no gateway has had its text. The tenant can bring it back with `--overlap`. |
| The guest had been restored before the check was turned on, and no request with a key showed the token to the original's check. | It keeps the secret of its backup, which is in its state and not in its settings. Its replicas would have to tell each new gateway, by a new kind of output. That was not made. |

In both the reply can be fetched while the check is turned off.

**The tests.** `UncheckedTokens.*`, and `CallersTokensOfOldGuests` in `test_rolling_upgrade.py`. [The later entry](known-tokens.md#what-is-left) has what is still left.

**The cost.** Only for a guest that was deployed before format 3: 8 bytes in the log, and two SHA-256 and a fingerprint at the gateway, for each request with a key and a checked token. The time was not measured.
