# Telling of a dead guest

## The problem

`deploy` returned when three seats voted, which is before the guest has been given any time to run. A guest that computed for a tenth of a second and then trapped "is serving".
And a halted guest answered 202, since that needs only two disks and never asks the replica.

## When has a guest started?

When it first waits for an event. But the spinner never does, and nothing tells it from a guest that is slow to start. So the deployment waits 3 s at most.
The options for that limit, weighed on paper:

- **In instructions**, inside the replica. It is deterministic, but a program that its hosts run slowly would hold its deployment for an unbounded time.
- **As a state of the guest at its gateway.** Every new epoch of a spinner would then seem to be starting, and would hold up a move.
- **In real time, for the deployment alone.** Chosen. The replicas only report how far the program has come, and the gateway passes on what two of them say.

A guest that failed to start is kept, since its log is the only account of why. It has never seen a request, so its tenant's next deployment of that name replaces it.

## No 202 from a halted guest

The gateway cannot simply refuse, because a repeated key must still get its reply, and only the replicas know the keys. So once it knows of a halt, it has clients wait for the
replica's reply instead of the acknowledgement. For that to cover inputs that are already sealed, it now votes on replies that nobody has asked for yet.

It learns of the halt from the seats' progress reports, as well as from the halt's own output. A new gateway hears that output only after a slice of the replica has run, and an
acknowledgement could overtake it. The report that makes an input count as saved cannot be overtaken.

We expected the input just before a fatal one, in the same batch, to get its 202. The test showed that it gets its real reply, since the news of the halt comes in the same frame. That is as true, and we kept it.

An input that is acknowledged before the guest reaches its end still gets 202 and is never seen. To avoid that, a 202 would have to wait for the guest, which is what it exists not to do.

## A full disk is not a divergence

A snapshot that could not be written or read ended the seat's session as "diverged", which sends an operator to test the host's memory. The simulator excused any divergence after a disk fault. Without that excuse, 16 of 2,000
seeds failed. Now a failed write stops the host, as a failed write of its log always did, and an unreadable snapshot has a cause of its own, which counts as a rebuild only.
