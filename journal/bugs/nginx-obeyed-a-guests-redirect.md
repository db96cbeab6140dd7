# nginx sent a second request at a guest's word

Script: none. Found by: a tester of the clients, by reading.

**How it showed.** Behind `docs/proxies/nginx.conf`, a guest that answered with `X-Accel-Redirect: /g/OTHER/...` had nginx fetch that path with the caller's headers, its token included. The caller got that answer in place of the guest's own.

**Cause.** nginx trusts such headers from its servers, and a gateway passes a guest's headers on.

**Mended.** The configuration ignores them. **Operators who copied the file must copy it again.**

**Test.** `test_a_guest_cannot_have_a_proxy_send_another_request` in `make clients`. **Cost.** None.
