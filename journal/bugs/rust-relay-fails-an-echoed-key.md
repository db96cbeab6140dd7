# A Rust relay turned an approval into a 502

Script: `rust-relay-fails-an-echoed-key`

Found by: a tester of clients and SDKs.

**How it showed.** A guest replied with its partner's response. The partner had approved, and the client got 502.

**The cause.** The partner echoed `Idempotency-Key`, as Stripe does, and no reply may have that header. The other SDKs dropped it.

**The mend.** The Rust SDK drops it too.

**The test.** `test_rust_passes_on_a_response_that_echoes_a_key`.

**The cost.** Guests must be built again.
