# A Go guest's look for results held them back

Script: `go-look-holds-results-back`

Found by: a tester. The scene was rebuilt as a test from the tester's description.

**How it showed.** A handler made two calls under one deadline of 1.5 s, to a partner that answered at once. Meanwhile a goroutine worked in slices of 10 ms, and yielded between them. The first call was carried out, its result was held for 2.1 s, and the second was never sent.

**The cause.** It came with [an earlier mend](a-look-kept-a-go-crash-from-being-undone.md). Before each look for results, the SDK gave other goroutines 256 turns or 2 s, lest a result keep a handler's crash from being undone. It did so even when no crash could be undone any more.

**The mend.** A crash is undone only if no reply or call has left since the last request was read. `Serve` now notes the request that it reads, until that is answered or any call is made. The look waits only while there is such a note.
A result also ends the undoing, but does not clear the note: the host may have given it before the request was read.

**The tests.** `test_go_holds_no_result_back_beside_a_job_after_a_call` and `test_go_holds_no_result_back_beside_a_job_after_a_reply`.

**The cost.** Two atomic writes for each request. Guests must be built again.

**What is left.** The SDK does not see the requests of a server on `Listen`, so there each look still waits. `test_go_holds_no_result_back_beside_a_job_in_a_server_on_listen` is expected to fail.
No mend was tried for that. It would have to follow each read of net/http's server, and a mistake there would let a crashed handler's writes stand.
With `Serve`, a look still waits while the newest request is unanswered and no call has followed it. That is the earlier mend's purpose.

**Later.** [Stated steps](../guests-say-ready-and-saved.md) mended what was left, and replaced the tests that were expected to fail.
