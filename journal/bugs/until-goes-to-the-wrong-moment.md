# `--until` went by one gateway's calendar

Script: `until-goes-to-the-wrong-moment`

Found by: a model's outside check of the archive.

**How it showed.** With that 20 s ahead, a restore had 7 of 30 payments.

**Cause.** The gateway dated the log by its own calendar.

**Mend.** It takes the voted one if they differ by over a second.

**Test.** `test_a_gateways_calendar_does_not_move_the_moment_of_a_restore`

**Cost.** One vote for each batch. The moment is good to a second.
