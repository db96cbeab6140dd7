# Go charges inside a transaction

Script: `go-charges-inside-a-transaction`

Found by: a model's outside check of the limits that the documents admit, at 7e8ce1c3.

**How it showed.** A card was charged, and the write before it was lost.

**Cause.** The SDK looked only at the calling goroutine's stack.

**Mend.** The host refuses a call while a transaction is open. The SDK tries again for a second, for goroutines that merely ran meanwhile.

**Test.** `test_nothing_leaves_from_an_open_go_transaction`

**Cost.** Such a call waits a millisecond or more. The module must be built again.
