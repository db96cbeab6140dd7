# Held calls stalled the gateway

Script: `held-calls-stall-the-gateway`

Found by: a model's outside check of what one tenant can do to others, at 6b688480.

**How it showed.** A guest had 1,001 secrets and 100 held calls. One `tercet calls` silenced its gateway for 10 s.

**Cause.** Each text was searched once for each spelling of each secret, on the core loop.

**Fix.** One pass looks each place up among the sorted spellings, and the shown text has a bound. The list is printed [in its tenant's turn](../turns-for-strangers-work.md). So is a guest's log, whose printing had a queue with no bound. All tenants also shared the leader's four connections to a gateway, so each now has two of its own, and may read 16 MiB a second.

**Tests.** `HiddenSecrets.*`, and `FairPoolTest.*` for the turns. No test shows that these two routes use the turns, or the leader's allowance.

**Cost.** A tenant that reads faster gets 503, and the commands try again. A listing still copies the index of all held calls on the loop, which [is charged](a-tenants-status-took-the-leaders-loop.md).
