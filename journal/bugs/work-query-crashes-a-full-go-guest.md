# The question about work crashed a full Go guest

Script: `work-query-crashes-a-full-go-guest`

Found by: a model's test of the mends of upgrades, and again after [the first mend](gaps-in-what-an-upgrade-sees.md).

**How it showed.** Requests filled the heap to its last 8 kB. Before a restart the host asked whether work was open. The guest crashed at that, and its goroutines were lost.

**Cause.** The SDK took 11 bytes of the heap to read the event, and more to dump and split its stacks.

**Mend.** The event is read into a static buffer. Room for the dump is taken as connections open, and it is read in place.

**Test.** `test_a_go_guest_with_no_memory_left_can_say_that_it_has_work`, and `…_has_no_work`.

**Cost.** Programs must be built again. The reserve is 4 to 8 KiB of live heap for each job and connection, up to 1 MiB. But it grows by doubling, so 200 connections need over 2 MiB more headroom than before.

A guest of 40 MiB kept some memory, and then took 30, 100 and 200 requests at once. Each row is of one run.

| reserve | result |
| --- | --- |
| None, as before | With 13 MiB kept, all got 200. |
| Doubling, as built | With 11 MiB kept, 8 of the 200 got 500, and the guest was restarted. |
| Doubling, with the old buffer dropped first | The same. |
| All 1 MiB at the start | With 12 MiB kept all got 200, but not with 13. Left out, since even the smallest Go guest would pay the whole MiB. |

**What is left.** Stacks that average over 4 KiB of text still need a larger dump. And the work itself can run out of memory, which [is now reported](../what-a-crash-drops.md). Two mends were reasoned, and not built. Ballast that the SDK frees comes too late, since the work may be the first to fail. An overdraft of `--memory-mib` is memory that placement has not counted. Either has a size, which some work exceeds.
