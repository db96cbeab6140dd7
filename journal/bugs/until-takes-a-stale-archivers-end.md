# `--until` took a stale archiver's end

Script: `until-takes-a-stale-archivers-end`

Found by: a model's outside check of the archive and restores.

**How it showed.** It gave 10 of 30 payments.

**Cause.** A log's end stood for any later time.

**Mend.** It does so only if it is the longest of a quorum that has that time, or reaches the succession's end. `has_ended` would not do, since a change of gateway sets it too.

**Test.** `test_the_end_of_a_stale_log_does_not_stand_for_a_later_time`

**Cost.** One more question to the archivers.
