# A short stall jammed every gateway

Script: `short-stall-jams-every-gateway`. Found by: a model's study of storms, at 6b688480. It still failed at 0.4.0.

**How it showed.** Three gateways were about half busy, and one stalled for 0.6 s. Ten seconds later, half of all requests still outlasted their clients' timeout.

**Cause.** Three things kept the rate of replies under the rate of requests. The storm's handshakes had a fifth of the core, although the open connections already filled it. Retries at other gateways were passed on a few at a time, each few with several wake-ups. And shutting the storm's addresses out restored the credit, which cleared them.

**Fix.** [The price of a handshake](../the-price-of-a-handshake.md).

**Tests.** `HandshakeQueueTest.AStormsHandshakesLeaveABusyLoopToItsOpenConnections`, `.WhileAStormWaitsForItsTurnOtherSourcesDoNot`, `.APatientClientIsFoundAmidAStormFromItsOwnAddress`, `.ALullInAStormDoesNotClearItsSourceButALongCalmDoes` and `RequestBatcherTest.AThreadThatIsBehindPassesRequestsOnOnceATick`.

**Cost.** A passed-on request that is already 16 ms late can be up to a tick later.

**A test that failed now and then.** `ASourceThatKeepsGivingUpGoesBehindAnyOther` judged the order in which handshakes began by the order in which they ended, on two threads. If one thread was descheduled, the other finished hundreds. The queue's tests now run its steps in order, on no thread.
