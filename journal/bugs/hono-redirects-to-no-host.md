# Hono redirected to the guest's name

Script: `hono-redirects-to-no-host`. Found by a model's outside check.

**How it showed.** `http://shop.example.com/receipts/17/` was redirected for good to `http://shop/receipts/17`.

**Cause.** `request.url` was always made of the guest's name.

**Mend.** For a request by host name the gateway adds a `Forwarded` header, from which the URL is made. Going by `Host` alone would give no scheme, and would let a caller of `/g/NAME` choose the host in a guest's links.

**Test.** `test_a_request_by_host_name_has_the_url_that_its_client_used`.

**Cost.** About 60 bytes for each such request. The program must be built again.
