# Two tests of Go servers failed on busy cores

Script: none. Run `test_servers.StockGo -k crashes_among` in `tests/languages` under `taskset` with one core.

Found by: a run of `make languages` on a very busy machine.

**How it showed.** `StockGo.test_crashes_among_other_requests_cost_only_themselves` got 503 for its last 22 requests. On one core, the same burst had 85 to 135 of its 200 refused, in six runs of six.

**The cause.** Its hundred clients never rest, and each crash is a garbage collection and a replay. Three hosts on one core cannot run that as fast as the guest's clock, so the gateway [sheds load](../../docs/network.md#overload), as it must. Each of the six runs had its `overload` slip. The test was wrong.
`ThrottledGo` had been [mended for this](five-checks-made-strict-again.md), but had since been narrowed to a 503 that says "cannot keep up". Only the operator is told that. A client is told "cannot take requests just now", so that test would have failed again.

**The mend.** Both tests share a client that asks again after a 503 in the words of shedding, and after nothing else. It sends no key, so the count shows a refused request that ran. The requests, the clients and the final answers are as before.
A refusal because of the hosts needs an `overload` or a `congestion` among the guest's slips. One for the guest's own backlog needs one of those, or a slip that slowed its clock.

**The cost.** None. No node has changed.
