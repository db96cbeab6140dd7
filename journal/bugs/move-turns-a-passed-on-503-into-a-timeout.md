# A move turned a sibling's 503 into a timeout

Script: `move-turns-a-passed-on-503-into-a-timeout`

Found by: a model's outside check of a record against every promise.

**How it showed.** A guest passed on Tercet's 503 from a third guest. Its caller was moved meanwhile, and got "no response in time".

**Cause.** A repeat knew Tercet's refusals by their bodies alone.

**Mend.** A reply that is marked as replayed is the outcome. A passed-on "older than the guest" still ends as unknown, since a joined retry marks that one as replayed.

**Test.** `SiblingCallsTest.AReplayedReplyIsTheResult…`

**Cost.** None.
