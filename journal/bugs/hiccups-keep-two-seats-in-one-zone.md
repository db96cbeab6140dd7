# Hiccups kept two seats in one zone

Script: `hiccups-keep-two-seats-in-one-zone`

Found by: a model that traced the failures of `promises.commerce` under stalls of 20 to 300 ms.

**How it showed.** A lost zone came back, and 90 s later a guest still had two seats in another.

**Cause.** A move that adds a zone was as choosy as one that only keeps tenants apart. It wanted a host that nobody had accused for a minute. It also left a guest alone that had accused more hosts than it has seats, which on noisy machines is every busy guest.

**Fix.** Such a move may go to a host whose accusation is over 3 s old, and may take a guest that has accused many hosts. Moves that make room or part tenants may do neither.
Each of the two had been a brake, so two narrower ones replace them. A host under no suspicion is preferred, since the slow one is often the emptiest. And a guest whose move failed waits for 1 s, and twice as long after each further failure, up to a minute.

The test of that wait found one more bug. If a stalled learner was given up before its plan had seen it stall, the plan added it again at once, for 10 s. That made 1,200 copies in three minutes. A plan now begins each move once.

**Test.** `Zones.AGuestThatHasFoundManyHostsSlowGetsItsThirdZoneBack`, `Zones.AThirdZoneIsTakenOnAHostThatWasNotSlowOfLate`, `Zones.AGuestThatNoLearnerCatchesUpWithIsCopiedLessAndLessOften`

**Cost.** After many failed moves, a guest may wait a minute for the next.
