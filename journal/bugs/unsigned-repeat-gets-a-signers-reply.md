# A repeat with no signature got a signer's reply

Script: `unsigned-repeat-gets-a-signers-reply`

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** A stranger who guessed `order-1001` and its body got the merchant's reply.

**Cause.** Signatures were left out of a caller's identity, so that a retry could be signed afresh.

**Mend.** In format 5 the key table compares them too, unless the key is a UUIDv4 or UUIDv7, or the header is ignored. So does a gateway before it joins a retry to its original. Replicas hash them, and not gateways: two releases of gateway would otherwise refuse each other's honest retries during a roll. A reply that format 4 recorded stays open to such a repeat until it expires, since its signature was not kept.

**Test.** `AKeyThatCanBeGuessedNeedsItsFirstSignature`, `OneWithoutTheOriginalsSignatureDoesNotJoinIt`

**Cost.** A retry that is signed afresh under any other key gets 422. Replicas read the headers of requests with such keys once more.
