# Stalled origins hold back a large result

Found by: the author of [an earlier fix](hanging-merchant-fails-a-banks-answers.md), as its cost. [A later audit](../the-known-bugs-of-0.3.0-today.md) showed it on real processes, in two runs of two.

**How it shows.** Six merchants stall after 1.2 MB of their answers to webhooks. A bank approves a charge at once, with as large an answer, in a call with a timeout of 3 s. After 6 s the guest had neither the result nor the timeout, and its own timer gave the charge up. A guest that waits for the result is only late. With answers of about 20 kB, 50 stalled merchants did not show it.

**Cause.** `ResponseRoom` reads at most six of a guest's responses of over 1 MiB at once, and one keeps its place while its server stalls. The timeout of a response that is crowded out does not run, so that an approval does not become "unknown".

**Not fixed, and no fix was built.** Three ways were examined.

| way | what is wrong with it |
| --- | --- |
| Let the timeout run | The approval becomes "unknown", which was the earlier bug. |
| Give each origin a place | A guest with many origins could take 16 MiB of its gateway's memory for each. |
| Fail a response that has long made no progress, if another waits for its place | It is the likeliest fix. It ends a slow server's call before its timeout, so it should take webhooks first, which are sent again. The room would need each response's progress, and a way to end its call. |

**Test.** `ResponseRoom.OpenBugReadsALargeResponseThoughSixOtherOriginsStall`, which is expected to fail.
