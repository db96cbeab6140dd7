# A webhook carried its guest's identity

Found by: a model that read the code at 6b688480.

**How it showed.** A shop was allowed `https://*` and its private guest `books`. A webhook to `http://books.tercet/book/1`, as a merchant might register, booked that order with no token. One to the bank would be sent with the client certificate.

**Cause.** A gateway cannot tell a URL that a merchant chose from one that the program chose. Webhooks to a tenant's own guests are a feature, so they cannot all be refused.

**Fix.** From format 6, replicas mark each webhook. If the guest may call a class of outside origins, the gateway sends a marked call to no sibling, and to no origin with a client certificate. The header `Tercet-Untrusted-Url` lets a program say otherwise, either way.

The gateway could have known a webhook by `Webhook-Id`, but a stored call may pass that header on. Failing the commit would have let a merchant fail payments.

**Tests.** `cluster/test_untrusted_urls.py` and `CallTarget.ThatAStrangerMayHaveChosenIsShownNoIdentity`.

**Cost.** A guest that has a class of origins, and also sends webhooks to a sibling or with a certificate, must add the header when it is next upgraded. Until then those webhooks are retried and kept, and its log says why.

**What remains.** A guest that names every origin has no protection unless it asks. A named origin that trusts the gateway's address can still be reached.
