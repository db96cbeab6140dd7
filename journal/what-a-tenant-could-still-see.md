# What a tenant could still see

[The first pass](what-a-tenant-may-ask.md) hid hosts, lag and counters from tenants. Once replies left on a schedule, we went through the management API
and the front again, asking of each field and each delay whether one host could change it. Three could, and a test of each fails at commit 1633007.

- **The state.** Killing one host turned a tenant's `serving` into `paused`, and she may poll 50 times a second. A halted guest was no better, because a gateway
  says `halted` only while all three seats vote. The reason for a halt now travels beside the state, and the controller remembers it across gateways.
- **The length of a deployment.** A guest starts when all three seats vote, so this was the one place where the *slowest* host was timed directly. It took 24 ms
  in that test, with no noise added.
- **`--release`.** A tenant was allowed to choose it, from the time when neither value had a bound. A receiver would simply have asked for `at-once`. Those whom that harms
  are her neighbours, so it is now the operator's choice.

## A deployment's answer

A fixed time would tell nothing, but it would have to be 43 s, the longest that a deployment may wait. Answering at once with `starting` would break
the promise that `deploy` returns when the guest serves. So the answer comes at 0.25, 0.5, 1, 2 or 4 s, and then every 4 s. That is 15 values, or 4 bits, and it is charged as a whole slip.
The status says `starting` until the answer, or polling would undo it.

From a deployment to its first reply now took 284 ms at the median with a tenant's token (80 starts), and 45 ms with the operator's (3 starts), on a busy machine.

## Not closed

A refusal for lack of room starts no guest, so there is no share to charge. We left it, and [docs/schedule.md](../docs/quotas.md#what-a-tenant-sees) lists it with the rest. None of those has a measured rate.
