# Many open calls stalled a failover or a move

Scripts: `bulk-calls-prolong-a-failover`, `move-beside-open-uploads-stalls-a-guest`

Found by: a model's outside checks of the engine, and of clients and connectors.

**How it showed.** A failover beside 49,000 untaken results took 4 to 11 s. A move beside ten open uploads of 3 MB stalled the guest for up to 54 s.

**Cause.** Hosts did work that grew with the open calls, and that no clock counted. To list them, each result was erased from all calls in turn. And for each held span, an idle replica encoded and hashed all their bodies twice. Also, `RequestBrake` took the waits beside large bodies for a pause, and began its 3 s anew after each.

**Mend.** The answered calls are erased in one pass, for an export too. The digest of an idle core leaves the open calls out. They are hashed with the waiting inputs, once for each round of the scrubber. In format 5 a held span says whether it is a pause. And for calls that no request awaits, a pause begins the 3 s anew only if they fill three quarters of their room. That took the stall from 6.3 s to 1.8, which is what it is with no move.

**Test.** `ManyCalls.*`, `FindsAFlippedBitInAnOpenCallOfAnIdleGuest`, `RequestBrake.WaitsAgainAfterAPause*`

**Cost.** A checkpoint encodes the open calls once more.
