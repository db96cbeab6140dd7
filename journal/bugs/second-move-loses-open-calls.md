# A second move lost open calls

Script: `second-move-loses-open-calls`

Found by: a model's outside check of earlier checks' leads.

**How it showed.** Twenty approvals ended as unknown, though their gateway ran.

**Cause.** A gateway asked only those predecessors that its own process had seen.

**Mend.** An assignment lists its last eight gateways. To ask every gateway would cost a message to each, ten times a second, for every open call.

**Test.** `PlannedSteps.a_call_survives_a_second_move_to_a_gateway_that_missed_the_first`

**Cost.** Up to eight names in each guest's record.
