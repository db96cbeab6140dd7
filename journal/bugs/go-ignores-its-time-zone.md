# Go ignored TZ

Script: `go-ignores-its-time-zone`. Found by a model's outside check.

**How it showed.** With `TZ=America/New_York`, 02:00 UTC on 1 January was booked on that day, and natively on 31 December.

**Cause.** Go's port to WASI never reads `TZ`.

**Mend.** The SDK loads that zone into `time.Local`. An unknown one gives UTC, as natively, and a line in the log. At first it stopped the start, which broke programs that had run with `TZ=UTC0`. C's library has no zones, which languages.md now says.

**Test.** `test_local_time_*` in `test_books.py`.

**Cost.** The program must be built again.
