# A stopping gateway dropped results that it had yet to hand over

Script: `sigterm-drops-results-not-yet-handed-over`

Found by: a model's outside check of the core.

**How it showed.** Ten cards were charged during a roll, and none was booked.

**Cause.** The mend of `planned-move-loses-approvals` has a successor ask for no result while its room is full. A gateway that stops leaves after 2 s with no question.

**Mend.** The successor goes on asking a question that brings no result. That also keeps a gateway of the last release, which is the one that stops in a roll.

**Test.** `PlannedSteps.a_gateway_that_stops_stays_while_its_successor_has_no_room_for_results`

**Cost.** None.
