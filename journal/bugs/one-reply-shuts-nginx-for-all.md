# One guest's reply shut nginx for all tenants

Script: `one-reply-shuts-nginx-for-all`

Found by: a tester of clients and SDKs.

**How it showed.** A guest replied with 4,096 empty headers. Another guest's payments through nginx got 503, 135 times of 143.

**The cause.** A gateway writes a space after each colon, so 16 KiB became over 20. That passed `proxy_buffer_size`, which nginx counts as the gateway's failure.

**The mend.** `nginx.conf` has buffers of 24 KiB. `haproxy.cfg` allows 1,024 headers, where its default of 101 failed that guest's own replies.

**The test.** `test_a_guests_headers_cannot_have_a_proxy_give_the_gateways_up`.

**The cost.** Operators must copy the configurations again. Through HAProxy a reply with over 1,024 headers still gets 504, which costs no other guest.
