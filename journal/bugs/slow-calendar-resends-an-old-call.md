# A slow archiver had an old call sent again

Script: `slow-calendar-resends-an-old-call`

Found by: a model's outside check of earlier checks' leads.

**How it showed.** A bank got a POST again after two hours.

**Cause.** The call's age went by the replaying archiver's calendar.

**Mend.** The leader's pulse carries the agreed calendar, and the archiver takes the later of the two. The gateway ends such a call as unknown if the guest starts over ten minutes after it was listed. The replay allows 45, so that the whole stays within the hour.

**Test.** `test_a_slow_archiver_has_no_old_call_sent_again`, `test_a_continuation_that_starts_late_sends_no_old_call_again`

**Cost.** Some bytes in each pulse. Some calls that are under an hour old end as unknown.
