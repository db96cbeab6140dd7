# A JavaScript scan skipped a key that was written just ahead of it

Script: `javascript-scan-skips-a-key-ahead`. Found by a model's outside check.

**How it showed.** A key that was renamed during a scan's rest was not counted.

**Cause.** The scan went on at the key that had been next before the rest.

**Mend.** It goes on just after the last key that it visited, as in Go and Rust.

**Test.** `test_a_scan_sees_a_key_that_is_put_just_ahead_of_it` in `test_books.py`.

**Cost.** The program must be built again.
