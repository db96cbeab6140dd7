# Garbage crashed a sound JavaScript guest

Script: `javascript-garbage-drops-paid-orders`

Found by: a model's outside check of guests under load, at 6b688480.

**How it showed.** One report took 110 of a guest's 128 MiB for a moment. Amid later orders the guest ran out of memory with almost none live. The bank had charged 2,000 orders, and 1,993 were booked.

**Cause.** QuickJS puts its next whole collection at one and a half times the size after the last, and never lowers that. It could lie beyond `--memory-mib`. Collections of young objects pass by the cycles that have awaited a call.

**Fix.** The next whole collection is due before a quarter of the free memory has gone, and comes nearer as the memory in use falls. The runtime reads the limit each time, so it follows a raised one. It also collects before a buffer that would take over half of the free memory.

**A hole in that fix.** A model that read the change found it (`strings-die-beside-garbage`). QuickJS looked whether a collection was due only as it made an object. Beside 86 MiB of dead cycles, an export of 52 MiB of strings ran out of memory at each try. The engine now also looks at each jump and call, in place of its count for interrupts, which the runtime never used.

**What was rejected.** To collect when `malloc` fails would be exact, but QuickJS allocates while its objects are half built, and the collector must not see those. To look only when the count for interrupts runs out would leave 10,000 jumps between two looks, which is 100 MB of such strings.

**Test.** `test_thresholds`, the four cases on garbage

**Cost.** A guest with over a third of its memory live is collected more often. One string that needs nearly all of the free memory can still fail beside garbage, and so can one call of a built-in function, such as `split`, whose strings need that much.
