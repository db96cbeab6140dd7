# A panic after an early reply cost the next client's request

Script: `early-reply-fails-the-next-client`

Found by: a tester of clients and SDKs.

**How it showed.** A `--listen` server in Go answered 204, flushed, worked on and panicked. Another client's payment got 502 for good, though no handler had seen it.

**The cause.** net/http keeps a read of one byte open during a handler. After the reply that looked like a wait for the next request, and the byte marked that request as seen.

**The mend.** From format 3, a request is given again if the server closes a used connection having read only its first byte.

**The test.** `test_a_panic_after_an_early_reply_does_not_cost_the_next_request`.

**The cost.** None.

**What is left.** The next request still waits for that handler. One that works on after its reply should send `Connection: close`.
