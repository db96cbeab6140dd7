# Late outputs keep requests waiting for a call

Found by: a model that traced a failure of `greedy_tenants.Fetching` under stalls of 20 to 300 ms.

**How it showed.** A guest with 2,048 calls open answered two requests, and then none for a minute. It did so in 6 runs of 30.

**Cause.** Near the limit on calls, a request waits while the first call that the last request led to is open. The test's guest made calls after any event, so a request could lead to a call with thousands ahead of it. That wait should end once the calls have been open for 3 s. But while three quarters of the room for calls was in use, `RequestBrake` began the 3 s anew after each pause, and outputs that are 64 ms late count as one. On a machine that stalls every few seconds, the wait lasted until that call ended.

Two other rules had the same mistake, for guests whose requests await their calls. The 10 s after which a partner is taken to hang also began anew. And any request that had come before the last pause counted as that pause's backlog, which waits with no limit.

**Fix.** From format 6 on, a pause puts the end of a running wait off by its own length, and begins a wait only if none is running. Only a pause of a second or more has a backlog. That takes four times in the replica's state.

| not chosen | why |
| --- | --- |
| Cutting the wait off 6 s after the request came | A real pause of that length would let a backlog through while its calls have no room. |
| A list of recent pauses, to give each call its exact age | The list has no small bound, and each savepoint copies it. |
| Ignoring short pauses altogether | Pauses of a second would bring the bug back. A pause also comes in pieces, whose cuts the hosts choose, so a wait that can end within a pause would show them. |

**Cost.** While a partner hangs and outputs are often late, requests still wait up to 3 s at a time. A long pause that comes late in a running wait is followed only by the rest of that wait.

**Test.** `RequestBrake.DoesNotLetAHungPartnerStopAGuestWhoseOutputsAreOftenLate` and `FindsThatAPartnerHangsThoughOutputsAreOftenLateAndRequestsAwaitIt` fail without the fix. `DoesNotShowWhereAPauseWasCut` guards the cuts. The guest of `Fetching` again makes its calls after any event.
