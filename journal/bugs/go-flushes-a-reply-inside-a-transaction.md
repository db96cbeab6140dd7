# Go flushes a reply inside a transaction

Script: `go-flushes-a-reply-inside-a-transaction`. K12.

Found by: a model's outside check of the limits that the documents admit, at 7e8ce1c3.

**How it showed.** A payment got 200, and was not in the store.

**Cause.** Nothing guarded writes to sockets.

**Mend.** The host holds writes while a transaction has written, and gives 502 for a reply that is completed while one is blocked.

**Test.** `test_nothing_leaves_from_an_open_go_transaction`

**Cost.** On `Listen`, other clients may get 502 while a transaction blocks. The module must be built again.
