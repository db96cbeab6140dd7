# A new namesake took a sibling's call again

Script: `new-namesake-takes-a-siblings-call-again`

Found by: a model's outside check of earlier checks' leads.

**How it showed.** Two guests of one name both made a debit.

**Cause.** Only the gateway that sent a call knew its callee's id.

**Mend.** An inherited call ends as unknown if its callee is no restore, and began after the call was made. In format 5 the call carries that time, and the callee's replicas judge it. Both calendars are then voted ones, which no one machine can move by over a second. Earlier formats go by the controller's. To bind the call to an id instead would cost an entry of the caller's log before each first sending.

**Test.** `AnInheritedCallIsNotSentToANewerNamesake`, `AnInheritedCallIsJudgedByTheVotedCalendarAndNotByTheControllers`

**Cost.** Replicas decode each request with a new key once more.
