# A lasting storm kept two seats in one zone

Found by: a model that traced the failures of `promises.commerce` under stalls of 20 to 300 ms.

**How it showed.** A lost zone came back, and 90 s later guests still had two seats in another. That failed 4 runs of 11, with [the fix for hiccups](hiccups-keep-two-seats-in-one-zone.md) in place. Each time the leader's log showed a storm that had not ended.

**Cause.** A move that adds a zone began only in a calm, like one that balances load or parts tenants. On machines that stall all the time a storm never ends, and one that does end clears for up to 30 s. Meanwhile the guest's lone seat was in every quorum.

**Fix.** Such a move is a repair. Like that of a slow seat, it waits only while a storm rages, which is 30 s at most. Until the calm, one guest moves in each second.

**Test.** `Zones.GuestsGetTheirThirdZoneBackOneASecondInAStormThatDoesNotEnd`

**Cost.** A cluster that is overloaded for over 30 s copies up to one more snapshot a second, while any guest lacks a zone that is up.
