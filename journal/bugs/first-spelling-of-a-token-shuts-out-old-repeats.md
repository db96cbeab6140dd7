# The first spelling of a token shut out old repeats

Script: `first-spelling-of-a-token-shuts-out-old-repeats`. Found by: a tester of [that mend](a-reply-of-format-2-was-shut-out-by-the-check.md).

**How it showed.** A reply was recorded in format 2 for `Bearer first`. The check was turned on, and another client came first, with `bearer first`. Once the token was replaced, the repeat got 422.

**Cause.** A replica kept one fingerprint for each token, the first. But the fingerprint is of the header's whole text.

**Mend.** It keeps each spelling, in the same eight places. A further spelling takes only a free place, and the latest is the first to give way to a new token. So none pushes out a token.

**What it left.** Beyond eight tokens and spellings in all, one was forgotten. [A later mend](known-tokens.md) took that up.

**Tests.** `UncheckedTokens.AreRememberedThoughAnotherSpellingCameFirst` and `AreNotPushedOutByTheSpellingsOfAnother`.

**Cost.** None.
