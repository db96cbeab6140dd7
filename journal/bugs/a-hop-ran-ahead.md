# A hop's allowance ran ahead without bound

Script: `hop-hoards-replies`, `hop-flood-delays-other-guests`

Found by: the audit of commit 9f02c04a

**How it showed.** Clients of one gateway retried large replies of another's guest, and the first gateway grew to 800 MiB. And after a flood of one guest, another's requests waited 22 s at the same hop.

**The cause.** A large message is allowed 30 ms for each megabyte, after its guest's earlier ones, and the link is four times as fast. So a guest's messages could be dated ever further ahead, and waited at the other end until then.
When the estimate of the peer's clock was corrected, the owner kept the requests' order by dating *all* guests' next requests after the latest that it had seen.

**The mend.** A guest's large message is refused once its earlier ones are allowed for a second ahead. The order is kept for each guest by itself. The first gateway now peaks at 106 MiB, and the other guest answers in 21 ms.

**The tests.** `RelayTest.AGuestsLargeMessagesRunOnlyASecondAheadOfItsAllowanceEitherWay` and `RelayTest.ACorrectionOfTheClockHoldsNoGuestBackBehindAnothersRequests`.

**What that broke.** Whatever a guest sent over one hop beyond 32 MiB a second got 503 or 504. It could get there in two ways, and both are gone. A guest with a larger `--bandwidth-mib` now has a hop that is quicker in proportion. And a reply crosses once for all the retries that joined its request, whose copies were no part of the guest's allowance.
The tests are `RelayTest.AHopCarriesAllThatItsGuestsBandwidthAllowsEitherWay` and `RelayTest.ALargeReplyCrossesOnceForAllTheRetriesThatJoinedItsRequest`.

**The cost.** A message between gateways, in format 3. While a guest with more bandwidth sends, a neighbour's small message may wait behind more slices on their link.
