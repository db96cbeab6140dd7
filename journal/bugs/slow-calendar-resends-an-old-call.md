# A slow archiver had an old call sent again

Script: `slow-calendar-resends-an-old-call`

Found by: a model's outside check of earlier checks' leads.

**How it showed.** A bank got a POST again after two hours.

**Cause.** The call's age went by the replaying archiver's calendar.

**Mend.** The leader's pulse carries the agreed calendar, and the archiver takes the later of the two. The age is still judged at the replay, and not when the hosts start.

**Test.** `test_a_slow_archiver_has_no_old_call_sent_again`

**Cost.** Some bytes in each pulse.
