# An upgrade drops a function of Go's `time.AfterFunc`

Part of K11.

Found by: a model's reading of the code.

**How it showed.** A handler replied, and left its booking to `time.AfterFunc`. An upgrade came first, and nothing was booked.

**Cause.** The SDK looked for work among goroutines, and that function has none yet.

**Mend.** The overlay tells the SDK when such a timer is armed, stopped or fired. Those that stem from a request or a stored timer count as work. A context's deadline does not.

**Test.** `test_an_upgrade_waits_for_after_func_and_not_for_a_deadline`

**Cost.** A long timer that a request has left, as for a cache's expiry, has an upgrade refused without `--discard-memory` or `OnStop`. A build without the overlay is not mended.
