# A stopped guest confirmed payments beside its successor

Script: `stopped-guest-confirms-payments`. Found by: a tester of the operator's tools.

**How it showed.** A guest's gateway and hosts were cut off from the rest, and served on, as they should. The operator saw it `recovering`, stopped it, and restored its backup under the same name.
Five more payments at the first gateway got 200, and were deleted when the cut healed. The name had two ledgers meanwhile.

**Cause.** `stop` frees the name as soon as etcd has it. No host need have heard.

**Tried first.** The stop went through at once, and the name was held while two seats and a gateway were silent. That left the guest confirming payments after its stop had succeeded, which were deleted with it.
And the name was free in the first 0.75 s of a cut, or of a new controller, before any heartbeat was overdue.

**Mended.** Only a lease could make a guest that hears nothing stop serving, and guests must serve without etcd. But a stop need not say that it has succeeded.
It now [fences the guest](../../docs/placement.md#stopping-a-guest) with an epoch that no gateway owns, and deletes it only when heartbeats show that the gateway, or two seats, have followed etcd that far. That is positive word, and not the absence of an alarm, so it has no window.
Without that word the guest gets its gateway back, and the stop is refused. The held name's list of seats is no longer needed, and is gone.

The fence is an ordinary assignment, so nodes of earlier releases obey it, and no format changes.

**Tests.** `AStop.*` in `unit.controller`, and `test_stops.py`.

**Cost.** A stop takes one more commit, and up to 0.1 s more, or 0.7 s if its gateway is down. One that is refused takes 5 s, and the guest begins a new epoch, which counts as a change of gateway.
If a gateway and two of a guest's hosts are gone for good, it can be stopped only after `tercet forget`. If the only controller dies during a stop, that guest serves nothing until there is another.
