# A bad request held a concurrent Go server

Script: `bad-request-holds-a-go-server`

Found by: the audit of commit 9f02c04a

**How it showed.** A server on Go's `net/http` answered eight clients. One request made its handler collect garbage and exit. It got 502, and the guest was held.

**The cause.** The handler yielded for the collection, and another one answered its client meanwhile. [A reply had left](../../docs/languages.md#which-request-a-crash-is-blamed-on) since the bad request was read, so that could not be undone.

**The mend.** From format 3, a replica withholds a server's replies to earlier requests while it is at work on the one that it read last. They leave when it waits, reads another, or does anything else that cannot be undone.
If it crashes first they are dropped, and the server writes them again once it has been taken back. See `src/guest/replica/withheld_replies.h`.
A backup has such replies under their keys, and none is made of a moment whose replies are about to be dropped.

**Tests.** `Crashes/WithholdingServer.*`, `Listening.AReplyIsWithheld*`, `Listening.ABackupHasTheReplies*`, and `test_a_crash_after_a_garbage_collection_costs_only_its_request`.

**The cost.** Such a reply leaves later by the rest of the other handler's turn, and by 100 ms at most. A replica's state has one more field in format 3.

**Still open.** A server that waits, or reads another request, before it crashes on the first. `test_a_bad_request_costs_a_concurrent_server_only_that_request` is expected to fail.

No design mends that for every server. The other reply may follow from what the bad request wrote to memory, so once it has left, that request cannot be undone without a wrong answer.
It could be withheld until the first request has ended. But that one may be waiting for the very client that awaits the reply, and one slow request would delay all others.

**Later.** That is now a stated limit. `test_a_crash_stands_once_a_later_requests_reply_has_left` has the scene, and demands that the reply stands and that the bad request gets 502.
