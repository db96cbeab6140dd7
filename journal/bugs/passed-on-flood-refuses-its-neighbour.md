# A passed-on flood got its neighbour refused

Script: `passed-on-flood-refuses-its-neighbour`

Found by: a model's outside check of overload.

**How it showed.** On a tenth of a core, a flood by way of another gateway was served in full, and a sixth of a neighbour's requests were refused.

**Cause.** Passed-on requests reach the core thread past every limit, and a busy core pauses only the gateway's own clients.

**Mend.** In part: while those queue, `PassedShare` halves what any one guest may pass on, and refuses the rest late. In three runs of four the neighbour was then never refused. In the fourth, on a machine at a load of 55, it was for the last two seconds, which is not traced. A slower rule, of a quarter each 100 ms, left it 6 to 302 refusals. Calls between two guests of one gateway are not counted.

**Still open.** On a busy machine the script fails about one run in three. `AdmissionControl` refuses a queue that has stood for 150 ms. `PassedShare` makes its first cut after 250, and needs several.
A sooner cut would refuse passed-on requests after a mere stall of 200 ms, which `AStallRefusesNothing` forbids. More patience would let every direct flood queue for longer. A mend needs one judgement of overload for both threads, and was not tried.

**Tests.** `PassedShares.*`, of which `OpenBugAFloodIsCutBeforeOwnClientsAreRefused` is expected to fail.

**Cost.** A count for each request on the core thread, which was not measured.
