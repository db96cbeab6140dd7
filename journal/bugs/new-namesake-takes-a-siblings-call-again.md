# A new namesake took a sibling's call again

Script: `new-namesake-takes-a-siblings-call-again`

Found by: a model's outside check of earlier checks' leads.

**How it showed.** Two guests made one debit.

**Cause.** The callee's id was forgotten with the gateway.

**Mend.** An inherited call is not sent to a guest that is no restore and was born after the call.

**Test.** `AnInheritedCallIsNotSentToANewerNamesake`

**Cost.** It compares the leader's calendar with the caller's, so a wrong one misleads it.
