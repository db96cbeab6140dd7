# Costly handshakes failed a neighbour's calls

Script: `costly-handshakes-fail-a-neighbours-calls`

Found by: a model's outside check of what one tenant can do to others, at 6b688480.

**How it showed.** One tenant's server showed 60 certificates with huge exponents. None of a neighbour's 50 calls reached its bank, and its failover took 5 s.

**Cause.** The handshakes of all calls, and of the gateway's own links, shared two threads in order of arrival.

**Fix.** Those of calls run [in their tenant's turn](../turns-for-strangers-work.md), and the links keep their threads. A chain may have ten intermediates.

**Tests.** `CostlyPartners.AHandshakeWaitsForItsTenantsTurn` and `FairPoolTest.*`.

**Cost.** Calls' handshakes run at a slightly lower priority than the core loop. A server with a longer chain is refused.
