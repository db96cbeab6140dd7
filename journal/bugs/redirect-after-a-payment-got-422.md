# A redirect after a payment led to 422

Script `redirect-after-a-payment-gets-422`.

Found by: a model's tests of release 0.3.0 on real processes.

**How it showed.** A guest took a payment and answered 303. curl, Node and Python followed that with the same `Idempotency-Key`, and their callers saw only a 422. After a 307 or 308 the payment could never be made.

**Cause.** The second request had the first one's key and another fingerprint.

**Fix.** From format 6, a request whose key has a redirect as its reply is taken as that redirect's sequel. A GET or HEAD runs with no key. After 301, 307 or 308, any other request for the place in `Location` gets a key that is derived from the last hop's. To free the key there would have been simpler, but a repeat of the whole chain would then begin with a 422, after the payment was made.

**What failed.** The first fix also let a POST with no body through after a 303, for `curl -X POST`. A model that tested it made a payment twice, with a guest that redirected to its own URL. It also found that a POST got 422 after a second 307. Both are mended. A redirected payment's key still expires with its redirect's, which is sooner by the time that the client took to follow it. To mend that, every new ordinary key would need further lookups.

**Test.** `KeysAfterRedirects.*`.

**Cost.** Each request with a key has one more look into the table, at a line that is in the cache.
