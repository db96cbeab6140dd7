# Zones outage puts a quorum in one zone

Script: `zones-outage-puts-a-quorum-in-one-zone`

Found by: a model's outside check of the limits that the documents admit, at 7e8ce1c3.

**How it showed.** With one zone off, the loss of a second took 20 of 30 confirmed payments.

**Cause.** The replacement shared a zone, and two of three seats had no mates.

**Mend.** [Mates among any seats](../mates-among-three-seats.md), from format 5.

**Test.** `sim.zone-lost-after-an-outage`, `sim.lone-seat-fails`.

**Cost.** The seat outside the shared zone is in every quorum.
