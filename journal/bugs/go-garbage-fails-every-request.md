# Go garbage fails every request

Script: `go-garbage-fails-every-request`

Found by: a model's outside check of a tenant's work with the SDKs, at 7e8ce1c3.

**How it showed.** With 60 of 128 MB live, every request got 500 for good.

**Cause.** Go knew of no limit, and undoing brought the full heap back.

**Mend.** The SDK sets Go's limit. The host restarts a guest with `--restart-on-crash` whose memory stays full.

**Test.** `test_go_collects_its_garbage_with_half_its_memory_live` and `test_a_guest_whose_memory_stays_full_starts_again`

**Cost.** Go collects more often near the limit.
