# A passed-on flood got its neighbour refused

Script: `passed-on-flood-refuses-its-neighbour`

Found by: a model's outside check of overload.

**How it showed.** On a tenth of a core, a flood by way of another gateway was served in full, and a sixth of a neighbour's requests were refused.

**Cause.** Passed-on requests reach the core thread past every limit, and a busy core pauses only the gateway's own clients.

**Mend.** In part: while those queue, `PassedShare` halves what any one guest may pass on, and refuses the rest late. In three runs of four the neighbour was then never refused. In the fourth, on a machine at a load of 55, it was for the last two seconds, which is not traced. A slower rule, of a quarter each 100 ms, left it 6 to 302 refusals. Calls between two guests of one gateway are not counted.

**Test.** `PassedShares.*`

**Cost.** A count for each request on the core thread, which was not measured.
