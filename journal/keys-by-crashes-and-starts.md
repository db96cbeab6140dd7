# Why three attacks still get a key

`key-by-a-crash`, `key-by-a-pause` and `key-by-starts` (K61, K62) are open. Each has a test among `sim.open-bug.*`, with a fixed seed. All below is reasoned, and nothing of it was built.

## A host that goes down

With three seats, no mend keeps the other promises.

1. No input may be timed by two replicas. So delivery stops within 2 s of a seat's loss, at a moment that its host has chosen.
2. The guest sees that gap on its own clock, whatever is done to its outputs. A host that goes down once a minute, in one of thirty slots of 2 s, tells about 5 bits a minute. That is a key in under half an hour.
3. To tell less, the gaps must be rarer, or be hidden among others. Delivery must resume within 2 s where there is a spare host, and the threat lets the sender follow the replica, so they cannot be made rarer. Gaps without a fault would pause healthy guests.

Charging the pause to the meter would only look like a mend. The stories listen for late replies, which the top rung hides, but the guest could still read its clock. And ten honest failovers would add 2 s to each reply.

What is left is a fourth seat for an hour after a loss. The attacks get nothing from four seats. It needs reserved room, and a fourth seat that never yields, and it does nothing where no host is spare, which is the scene of `key-by-a-pause`.

## A start

A start waits for all three hosts, so the slowest chooses when the guest first answers. A tenant may start about 85 guests an hour.

| option | what it gives |
| --- | --- |
| First serve only at 1, 2, 4, ... s after the order | The story would go deaf, since its longest pause is 1.5 s. A sender with longer pauses still has about 2 bits a start, which is a key in an hour. |
| Charge each late start to the meter | The top rung hides 2 s of a running guest, but not the end of a start's 503s, or the API's answer. |
| Serve at one fixed time, long enough to replace a seat, and defer a tenant's starts once its misses have spent its bits | This would mend it. Every start takes 4 s, and a tenant on slow hosts can be kept from deploying. |
