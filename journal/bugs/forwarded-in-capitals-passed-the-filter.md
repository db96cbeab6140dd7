# A Forwarded header in capitals passed the filter

Found by: a model's outside check of release 0.3.0.

**How it showed.** A client's `Forwarded: BY="_tercet"` reached the guest, whose parser may take it for the gateway's own.

**Cause.** The filter looked for one spelling, and RFC 7239 allows several.

**Fix.** The filter ignores case, spaces, quotes and escapes.

**Test.** `NoSpellingOfTheGatewaysForwardedHeaderPasses`

**Cost.** None.
