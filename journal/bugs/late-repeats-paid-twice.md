# A call was repeated after its receiver had forgotten the key

Scripts `long-outage-charges-a-bank-twice` and `late-repeat-makes-a-sibling-pay-twice`.

Found by: a model's tests of release 0.3.0 on real processes. The other cases below were found by reading, and each was then shown by a test.

**How it showed.** A shop called its tenant's ledger under a key of its own, and was stopped before it had the result. It was restored after the ledger's `--key-lifetime`, and the ledger paid again. The first script already passed, since an inherited POST had a limit of 55 minutes.

**Cause.** A call's age was asked for once, when a gateway inherited the call, and only for partners. That left five gaps:

- A sibling took an expired ordinary key for a new one.
- Each attempt of a webhook is a new call, so an attempt to a sibling did not know of an earlier one that had arrived.
- A gateway that froze between two repeats went on with them, since a call's timeout does not count a freeze.
- The age was in virtual time, which stands still while machines sleep.
- A PUT or DELETE was repeated at any age.

**Fix.** `repeat_window` says for how long a call may be repeated, and is asked before every repeat. The age is the longer of what the monotonic clock and the calendar say. A continuation's calls go the same way, and no longer have a rule of their own. A sibling's repeat carries its date, and the callee gives 410 to an unknown key that may have expired, by the shortest lifetime since that date. A webhook to a sibling notes that an attempt may have arrived, and dates the later ones. A callee of format 5 cannot judge that, so the gateway goes by its lifetime. [The design](../when-a-repeat-is-believed.md) has the options.

**What failed.** A model that tested the fix found two faults. The webhook's note was made only with a result, which a halted guest drops, so it is now made as the attempt begins. And a dated webhook never reached a callee that was deployed after its commit. It is now dated anew, if that callee is too young to have forgotten any key.

**Test.** `LateRepeats.*`, `RepeatsOfSiblings.*`, `Outbox.DatesAnAttemptToASiblingIfAnUnansweredOneMayHaveArrived`, `Timekeeper.CountsASleepThatOnlyCalendarsHaveSeenInTheAgeOfWhatCameBeforeIt`, and three of `SiblingCallsTest`.

**Cost.** Such a call ends as unknown even if it had never arrived, and such a webhook is given up.
