# Calls across restarts

## The problem

A guest made 5,000 quick calls a second and one slow one. Its gateway and three hosts were killed together and restarted. Afterwards 200 calls
had failed with "this guest already has 256 calls under way", and the slow one had ended with status 0. There were three causes.

1. A replica that replays its log makes its old calls again. Its seat queued them, and sent them all to the new gateway at its admission.
2. The gateway remembered the newest 4,096 calls that it had placed, and took any older number for done. An open call that was older was never placed.
3. The gateway's HTTP caller had a limit of its own, equal to the replica's. The replayed calls filled it, and it answered real calls with a failure.

The simulator had made calls under faults all along, but only checked that no result came twice. It now answers each attempt with a status of its
own, and the guest reports which one it heard. That attempt's result has been in the log since its epoch, so any other attempt of that epoch or a later
one is a violation. Before the fix, that failed 364 of 2,000 ordinary seeds, and 544 of 1,000 of a new story with calls in bulk.

## Where a result can be

| the result is | who knows | so |
| --- | --- | --- |
| taken by the guest | the replica | the seat drops queued calls at its admission, and asks the replica for the open ones |
| delivered, but untaken, perhaps from before the log begins | the replica's inbox | the replica leaves that call out |
| logged, but not yet decided or delivered | the adopted log | the gateway reads the results in it |
| nowhere, having died with a gateway | nobody | the call is open, and is sent again with its key |

None of the first three rules can be left out. As planted bugs, the simulator caught their absence at seeds 127, 343 and 13.

## Options

Only the chosen ones were built.

- **A larger window**, dropped on paper: a call may be open for 60 s, in which a guest can make 600,000 others. Numbers are dense, so a set of ranges is
  exact, and has only as many gaps as there are open calls.
- **Queueing in the caller at its limit**, dropped on paper: the time in the queue would count against the call's timeout, which is an invented failure again.
  The replica's limit is the only one now. So that a run of epochs on one gateway does not pile up copies, a new epoch takes over an attempt that is still under way.

## What is left

A gateway that has been replaced, and does not know it, may still send a call that its successor has finished. Only a lease could stop that, and the key
makes it harmless. A tenant's calls to one origin share 1,024 connections, and beyond those they wait, within their timeouts.

## A key of the guest's own

A guest that retried after a timeout made a new call, with a new key. It may now set the header. We considered mixing the guest's identity into its key, so that
two guests could not collide at one server, and did not: a payment service's key is also how people find a payment there, and a guest that is deployed again must be
able to use its predecessor's. The documents say to draw keys at random.
