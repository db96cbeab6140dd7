# The advice of `restore --site` gave an empty guest

Script: `site-restores-advice-gives-an-empty-guest`

Found by: a model's outside check of the archive and restores.

**How it showed.** For a name that was deployed anew it advised `--replace`, which continued the new guest.

**Cause.** The listed guest's succession took the place of the one that was asked for.

**Mend.** Such an order is refused, with the advice to stop the new guest.

**Test.** `test_the_advice_for_a_name_that_was_deployed_anew_gives_the_lost_guest`

**Cost.** None.
