# `tercet calls` printed a secret

Script: `calls-prints-a-secret`

Found by: a model's outside check of the guards between users.

**How it showed.** A held call's bearer token was listed.

**Cause.** Calls were shown unchanged.

**Mend.** `HiddenSecrets` replaces each secret, plain or percent-encoded, and all of `Authorization`. Other encodings still show.

**Test.** `hidden_secrets_test.cpp`

**Cost.** None.
