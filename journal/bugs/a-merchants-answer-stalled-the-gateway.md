# A merchant's answer stalled the gateway

Scripts: `brotli-answer-stalls-the-gateway`, `twice-gzipped-answer-stalls-the-gateway`

Found by: a model's outside check of what one tenant can do to others, at 6b688480.

**How it showed.** A server answered with 26 bytes of Brotli that fill a window of 16 MiB, or with a mebibyte of empty blocks inside gzip. A neighbour's median reply took 200 to 430 ms.

**Cause.** Bodies were unpacked on the core loop, with a limit on the output and none on the work.

**Fix.** They are unpacked [in their tenant's turn](../turns-for-strangers-work.md). A call keeps its place meanwhile, which bounds the queue, and it ends at its timeout. A body that is far longer than its content may be is not read at all.

**Tests.** `CostlyPartners.UnpackingWaitsForItsTenantsTurn`, `CostlyPartners.ACallWhoseResponseIsNeverUnpackedEnds` and `ContentCodings.ABodyThatIsFarLongerThanItsContentMayBeIsNotRead`.

**Cost.** A compressed response takes two more hops between threads.
