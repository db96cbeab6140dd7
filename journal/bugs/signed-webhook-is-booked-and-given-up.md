# A signed webhook was booked, and given up with 422

Script: `signed-webhook-is-booked-and-given-up`

Found by: a model's outside check of clients.

**How it showed.** One guest sent another a signed webhook under the key `evt_UUID`. The first reply was missed, and every later attempt got 422.

**Cause.** [An earlier mend](unsigned-repeat-gets-a-signers-reply.md) compared signatures unless the key was a bare UUID. The outbox signs each attempt afresh.

**Mend.** Signatures may also change if `Webhook-Id` is a random UUID and is compared. That covers the outbox under any key. For other senders, a key's UUID may follow a label with no digits. Not every key that contains a UUID counts: in `MERCHANT_UUID-order-1001` a stranger may know it.

**Test.** `AWebhookMayBeSignedAfreshIfItsKeyOrItsIdIsRandom`

**Cost.** Whoever knows an order's UUID and the body can fetch the reply to `refund-UUID` with no signature, as with the bare UUID.
