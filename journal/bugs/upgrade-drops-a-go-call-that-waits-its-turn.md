# An upgrade dropped a Go call that waited its turn

Script: `upgrade-drops-a-go-call-that-waits-its-turn`

Found by: a model's outside check of the fixes of upgrades and SDKs.

**How it showed.** Three orders were authorised, and none captured.

**Cause.** The mend of `go-charges-inside-a-transaction` has a call sleep until another goroutine's transaction ends. The host took that for rest.

**Mend.** Such a call is marked as work.

**Test.** `test_an_upgrade_waits_for_a_go_call_that_waits_for_a_transaction`

**Cost.** None.
