# The proxies favoured a gateway that refused

Script: `proxies-favour-a-gateway-that-refuses`

Found by: a tester.

**How it showed.** One gateway of three was cut off from etcd and the controller, and a guest was then deployed, or given a new token. That gateway drew and refused 84% of the guest's requests.

**The cause.** For the sake of [a frozen gateway](proxies-wait-for-a-frozen-gateway.md), both proxies chose the one with the fewest requests under way. One that refuses at once always has the fewest.

**The mend.** The gateways take turns again, so that one refuses a third. A frozen one still gets few requests, since it takes only one on each connection that was kept, and idle connections now go sooner: in nginx after 2 s, and in HAProxy half of them each second.

**The tests.** `test_a_gateway_that_refuses_at_once_gets_no_more_than_its_turn`. `test_a_frozen_gateway_keeps_few_requests_and_none_for_long` is unchanged, and 2 to 3% of the requests of its first 8 s get 504.

**The cost.** A gateway that freezes just after a rush has many connections, and gets its third of the requests for up to 5 s. There are more handshakes after short lulls.
