# A new namesake took a sibling's call again

Script: `new-namesake-takes-a-siblings-call-again`

Found by: a model's outside check of earlier checks' leads.

**How it showed.** Two guests of one name both made a debit.

**Cause.** Only the gateway that sent a call knew its callee's id.

**Mend.** In part: an inherited call ends as unknown if its callee is no restore, and was born after the call was made. That compares a controller's calendar with the caller's. To bind the call to an id, the caller's log and state would have to hold that id before the first sending.

**Test.** `AnInheritedCallIsNotSentToANewerNamesake`. `cluster.open_gateway` has the wrong calendar.

**Cost.** If that calendar was ahead, an inherited call ends as unknown for as long.
