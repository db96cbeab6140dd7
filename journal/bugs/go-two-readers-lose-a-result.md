# Two readers in the Go SDK lost a result

Script: `go-two-readers-lose-a-result`

Found by: a tester. It came with [the mend of sleepers](go-sleepers-hang-the-guest.md).

**How it showed.** A guest that had just started got a large result on the tick at which the SDK looks for results by itself. The call never returned.

**The cause.** One reader had asked for the event, and its buffer began the first garbage collection. That let the other reader ask, which drops an unread event.

**The mend.** One lock is held from asking to reading.

**The test.** `test_go_loses_no_result_that_comes_just_as_it_looks_for_one`.

**The cost.** A lock for each event.
