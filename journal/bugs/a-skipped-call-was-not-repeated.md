# A call that an overloaded guest skipped was not repeated

Found by: a model that tested [the cutting of long queues](../replicas-cut-a-queue-short.md) on real processes. No release had this bug. That cutting has since been undone, and this fix and its test with it.

**How it showed.** One guest made 100 calls of 80 ms to another, each with a timeout of a minute. After 5 s, 36 of them ended with Tercet's own answer that they had waited too long. Release 0.3.0 served all.

**Cause.** That answer comes from the callee's replicas, so the gateway took it for the callee's reply.

**Fix.** The gateway repeats such a call under its key, as it does after any unknown outcome.

**Test.** `SiblingCallsTest.ACallThatAnOverloadedCalleeSkipsIsRepeatedWithItsKey`
