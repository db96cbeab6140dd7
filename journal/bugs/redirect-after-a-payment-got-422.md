# A redirect after a payment led to 422

Script `redirect-after-a-payment-gets-422`.

Found by: a model's tests of release 0.3.0 on real processes.

**How it showed.** A guest took a payment and answered 303. curl, Node and Python followed that with the same `Idempotency-Key`, and their callers saw only a 422. After a 307 or 308 the payment could never be made.

**Cause.** The second request had the first one's key and another fingerprint.

**Fix.** From format 6, a request whose key has a redirect as its reply is taken as that redirect's sequel. A GET or HEAD runs with no key. Any other request for the place in `Location` gets a key that is derived from the first, unless it brings a body after a 302 or 303. To free the key there would have been simpler, but a repeat of the whole chain would then begin with a 422, after the payment was made.

**Test.** `KeysAfterRedirects.*`.

**Cost.** Each request with a key has one more look into the table, at a line that is in the cache.
