# JavaScript kept a date that was set to NaN

Script: `javascript-keeps-a-date-that-is-set-to-nan`

Found by: a tester.

**How it showed.** `due.setUTCDate(due.getUTCDate() + Number("30 days"))` left the date as it was. So a payment with a malformed term passed the check for an invalid date, and was due at once.

**The cause.** For an argument that is not finite, QuickJS's setters returned NaN without storing it.

**The mend.** They store it: see `sdk/js/mends.mjs`.

**The test.** `datesSetToNoNumber` in `test_what_is_standard_gives_the_same_as_in_node`.

**The cost.** None.
