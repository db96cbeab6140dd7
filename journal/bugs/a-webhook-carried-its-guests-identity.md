# A webhook carried its guest's identity

Found by: a model that read the code at 6b688480.

**How it showed.** A shop was allowed `https://*` and its private guest `books`. A webhook to `http://books.tercet/book/1`, as a merchant might register, booked that order with no token. One to the bank would be sent with the client certificate.

**Cause.** A gateway cannot tell a URL that a merchant chose from one that the program chose. Webhooks to a tenant's own guests are a feature, so they cannot all be refused.

**Fix.** From format 6, replicas mark each webhook of a module that needs that format. If the guest may call a class of outside origins, the gateway sends a marked call to no sibling, and to no origin with a client certificate. The header `Tercet-Untrusted-Url` lets a program say otherwise, either way.

The gateway could have known a webhook by `Webhook-Id`, but a stored call may pass that header on. Failing the commit would have let a merchant fail payments.

**A bug of that fix.** It first went by the guest's format. A model that tested it found that `tercet secret set` or a restore raises that, and so ended the webhooks of an unchanged program of 0.3.0, which cannot add the header. No module of 0.3.0 needs format 6, so the rule now goes by the module. It would be better if each SDK added the mark itself, which would cover every rebuilt program. That was not tried.

The same model found that a refused webhook was delivered by a retry, once its tenant took the class away. So a class among the guest's former origins counts too. A restore from a file forgets those, and so do 64 later origins.

**Tests.** `cluster/test_untrusted_urls.py` and `CallTarget.ThatAStrangerMayHaveChosenIsShownNoIdentity`.

**Cost.** A guest that has a class of origins, and also sends webhooks to a sibling or with a certificate, must add the header when it is rebuilt. Until then those webhooks are retried and kept, and its log says why.

**What remains.** A module that format 5 could run has no protection unless it asks, and a test of that is expected to fail. A guest that names every origin has no protection unless it asks. A named origin that trusts the gateway's address can still be reached.
