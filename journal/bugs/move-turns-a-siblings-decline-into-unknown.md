# A move turned a sibling's decline into a timeout

Script: `move-turns-a-siblings-decline-into-unknown`

Found by: a model's check of clients' records against the promises.

**How it showed.** After a move, none of ten declines with `Tercet-Nothing-Done` reached the caller, and the callee ran them over 50 times.

**Cause.** An earlier sending might still arrive and be carried out, so such an answer to a repeat was never believed.

**Mend.** Earlier sendings now have an end. No relay passes on a sibling's call that is 2 s old, and a gateway that was frozen sends none until it has saved a new entry. So the callee's decline stands if it answers a sending made 2.5 s after the last doubt.

**Test.** `TheCalleesDeclineOfARepeatStands*`, `AGatewayThatThawsPassesNoOldCallOfASiblingOn`, `KeepAThawedGatewayFromSending*`

**Cost.** Such a decline comes 2.5 s late, and its callee runs it up to three times.
