# Pause crashes a scan

Script: `pause-crashes-a-scan`

Found by: a model's outside check of a tenant's work with the SDKs, at 7e8ce1c3.

**How it showed.** A scan passed 1,000 writes in a pause, and crashed.

**Cause.** A slice ended only by a clock that stands in a pause.

**Mend.** It also ends after 2,000 keys, 100 writes or 256 KiB.

**Test.** `test_a_scan_in_go_outlives_a_pause`, and the same in JavaScript

**Cost.** Scans that write much rest more often.
