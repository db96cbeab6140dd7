# A passed-on flood got its neighbour refused

Script: `passed-on-flood-refuses-its-neighbour`

Found by: a model's outside check of overload.

**How it showed.** On a tenth of a core, a flood by way of another gateway was served in full, and a sixth of a neighbour's requests were refused.

**Cause.** Passed-on requests reach the core thread past every limit, and a busy core pauses only the gateway's own clients.

**A first mend** worked in part. While those queued, `PassedShare` halved what any one guest could pass on. But `AdmissionControl` refused a queue that had stood for 150 ms, and `PassedShare` made its first cut after 250. On a busy machine the script failed one run in three.

**Mend.** Both kinds of request wait in [one line for each guest](../a-jam-at-the-listening-socket.md#one-way-in-to-the-core) at the core.

**What was left.** On a very busy machine the neighbour still had 3% refused. Denying the gateway 95% of its CPU, and not 90%, showed that every time: 217 and 378 refusals in two runs, all of the second run's from `Intake`. Reading and refusing 14,000 requests a second kept the core behind, and a core that was behind gave every guest 250 requests a second. That work was charged to nobody.
Now the other lines also get one request for every 16 by which the busiest guest asks for more. Three runs then had no refusal. These runs were on a shared machine.

At 95% a *direct* flood also got the neighbour refused, 903 times in one run before this change. That is the open bug of a gateway with almost no CPU.

**Tests.** `RelayTest.AnOwnerThatIsBehindRefusesAPassedOnFloodAndNotItsNeighbour`, `IntakeTest.*`

**Cost.** Two readings of the clock for each request on the core thread, which was not measured.
