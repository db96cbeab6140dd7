# An archiver's wrong calendar deleted stopped guests

Script: `wrong-calendar-empties-an-archiver`

Found by: a model's outside check of the archive.

**How it showed.** Seconds after a stop, no archiver had the guest.

**Cause.** Ages were differences of one machine's calendar.

**Mend.** The catalog adds up each stopped guest's age by the monotonic clock, and both must agree. Retention goes by the gateway's calendar too, and unused blobs by the monotonic clock alone.

**Test.** `test_archive_retention.Calendars`

**Cost.** Files stay longer by the time that an archiver was down.
