# A request that replicas had refused ran after a restore

Found by: a model that tested [the cutting of long queues](../replicas-cut-a-queue-short.md) on real processes. No release had this bug. That cutting has since been undone, and this fix and its test with it.

**How it showed.** An overloaded guest answered 503, "not carried out", and its site was lost just then. The guest that was restored from the archive carried out 29 of 29 such requests in one run, and 69 of 161 in another. A backup that was taken while the queue stood did the same.

**Cause.** Such a request has been in the log and the archive for 5 s. Its 503 left before the archive had reached that moment, so a restore found the request still waiting.

**Fix.** The answer is a 504, which has always meant that the outcome is unknown, and that only a repeat with the same key is safe. These clients got just that before replicas cut any queue.

| not chosen | why |
| --- | --- |
| Holding the 503 until the archive has its moment | A backup or `--until` would still make it false. |
| Dropping such requests in a restore | It would also drop those that nobody refused. |

**Cost.** A client with no key does not learn that its request was skipped.

**Test.** Each test of `LongQueue` now rules out a 503.
