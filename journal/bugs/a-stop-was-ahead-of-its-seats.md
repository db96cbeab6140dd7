# A stop returned before the seats refused its guest

Script: `stop-returns-before-the-hosts-refuse`

Found by: a tester.

**How it showed.** With the gateway cut off from the controllers, payments were confirmed for 0.3 s after "Stopped", and then deleted.

**The cause.** The stop trusted seats as soon as they had heard of its fence. But a host serves the former epoch for another second.

**The mend.** The stop waits 1.2 s from when enough seats have heard.

**The test.** `AStop.WaitsUntilSeatsThatHaveHeardRefuseTheGateway`.

**The cost.** A stop whose gateway does not answer takes 1.9 s, and not 0.7.
