# A sibling's redirect led to no host

Found by: a model that tested clients and connectors on real processes.

**How it showed.** A JavaScript guest took a payment from another guest, and answered 303 with a URL made from `request.url`. The caller's `fetch` then failed with a message that it had no leave to call `bank:80`.

**Cause.** A guest knows itself as `http://NAME`. The gateway rewrote such a location for clients, but not for guests.

**Fix.** A guest that calls gets `http://NAME.tercet` in its place.

**Test.** `SiblingCallsTest.ARedirectToTheCalleesOwnOriginLeadsBackToIt`
