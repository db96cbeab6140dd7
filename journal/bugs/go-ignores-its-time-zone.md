# Go ignored TZ

Script: `go-ignores-its-time-zone`. Found by a model's outside check.

**How it showed.** With `TZ=America/New_York`, 02:00 UTC on 1 January was booked on that day, and natively on 31 December.

**Cause.** Go's port to WASI never reads `TZ`.

**Mend.** The SDK loads that zone into `time.Local`, and the program does not start if it is unknown. C's library has no zones, which languages.md now says.

**Test.** `test_local_time_follows_tz` in `test_books.py`.

**Cost.** The program must be built again.
