# A webhook's own id spoilt its signature

Script `own-webhook-id-spoils-the-signature`.

Found by: a model's tests of release 0.3.0 on real processes.

**How it showed.** A signed webhook had its own `Webhook-Id`. Each attempt had two such headers and was signed for the second, so its receiver took none.

**Cause.** The three headers of the signature were appended whatever the webhook had.

**Fix.** From format 6, the program's id is the one that is sent and signed. A signed webhook fails its commit if it has an empty id, two ids, a `Webhook-Timestamp` or a `Webhook-Signature`.

**Test.** `WebhookIds.*`.
