# The proxies waited two minutes for a frozen gateway

Script: `proxies-wait-two-minutes-for-a-frozen-gateway`

Found by: a tester of the clients

**How it showed.** A gateway was stopped by SIGSTOP. nginx and HAProxy went on sending it requests, which waited two minutes, though other gateways served their guest.

**The cause.** Its kernel still takes requests on the connections that a proxy has kept. nginx kept those for a minute, and both proxies gave the gateway its turn however many requests it held.

**The mend.** Both give 504 after 30 s. A gateway that runs has answered by then: 10 s for an upload's turn, 2 for a hop, 2 for a recovery and 10 for the guest. nginx keeps an idle connection for 2 s, and a new one fails in its handshake, so its request goes elsewhere. For a time both also chose the gateway with the fewest requests under way, but [that did harm](proxies-favour-a-gateway-that-refuses.md).

The few requests that a frozen gateway did take are not sent again, since it may wake and carry them out. HAProxy could end them as soon as the health check fails. But that check also fails while a gateway is stopping, and those requests would have had their replies.

**The test.** `test_a_frozen_gateway_keeps_few_requests_and_none_for_long`.

**The cost.** Operators must copy the configurations again. After a lull of 2 s, a request through nginx waits for a handshake.
