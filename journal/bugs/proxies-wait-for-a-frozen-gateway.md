# The proxies waited two minutes for a frozen gateway

Script: `proxies-wait-two-minutes-for-a-frozen-gateway`

Found by: a tester of the clients

**How it showed.** A gateway was stopped by SIGSTOP. nginx and HAProxy went on sending it requests, which waited two minutes, though other gateways served their guest.

**The cause.** Its kernel still takes requests on the connections that a proxy has kept. nginx kept those for a minute, and both proxies gave the gateway its turn however many requests it held.

**The mend.** Both give 504 after 30 s. A gateway that runs has answered by then: 10 s for an upload's turn, 2 for a hop, 2 for a recovery and 10 for the guest. nginx keeps an idle connection for 2 s, and a new one fails in its handshake, so its request goes elsewhere. For a time both also chose the gateway with the fewest requests under way, but [that did harm](proxies-favour-a-gateway-that-refuses.md).

The few requests that a frozen gateway did take are not sent again, since it may wake and carry them out. HAProxy could end them as soon as the health check fails. But that check also fails while a gateway is stopping, and those requests would have had their replies.

**The test.** `test_a_frozen_gateway_keeps_few_requests_and_none_for_long`.

**The cost.** Operators must copy the configurations again. After a lull of 2 s, a request through nginx waits for a handshake.

## Replies that take longer

`--reply-timeout` later allowed 120 s, and the proxies then cut such replies off after 30.

| option | outcome |
| --- | --- |
| Wait 150 s for every request | Not tried: it is this bug again, and the test above allows 45 s. |
| HAProxy ends a gateway's requests when its check fails | Not tried, for the reason above. nginx has no such check. |
| The proxy asks a gateway for each guest's timeout | Not built. It needs a new route, and a cache or a second request for each payment. |
| Wait 150 s only with `Prefer: wait`, or for guests that the operator lists | Chosen. Replies that were held for 116 s passed both proxies, in HTTP/1.1 and 2. Other requests got 504 after 30.1 s. |

So a slow guest whose clients and operator do nothing still has 504s after 30 s. The test is `test_a_slow_reply_passes_if_its_guest_is_listed_or_its_client_asks`.
