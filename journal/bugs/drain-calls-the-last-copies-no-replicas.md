# Drain calls the last copies no replicas

Script: `drain-calls-the-last-copies-no-replicas`

Found by: a model's outside check of the operator's tools, at 7e8ce1c3.

**How it showed.** A host with a guest's only copies "has no replicas".

**Cause.** The drain did not count kept replicas.

**Mend.** It fails while a kept replica's guest serves nowhere. `RemovalGuard` refuses such a host too.

**Test.** `cluster.last_copies`.

**Cost.** Such replicas must be rebuilt or discarded before a drain or a roll.
