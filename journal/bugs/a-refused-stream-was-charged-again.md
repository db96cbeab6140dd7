# A stream that HAProxy refused was charged again

Found by: a model that tested clients and connectors on real processes.

**How it showed.** A bank stood behind a stock HAProxy, and its worker died after charging. Over HTTP/2, five of five stored calls were charged twice. When the worker died at each try, the card was charged four times and the call was booked as not sent.

**Cause.** The gateway believed `REFUSED_STREAM`, which by RFC 9113 means that nothing was processed. HAProxy also sends it when a backend closes without answering. [We knew that](haproxy-refuses-a-paid-stream.md) of the balancer in front of our own gateways.

**Fix.** A reset of one stream now counts as a broken connection, so the call is repeated only if that is safe. A stream beyond the last of a `GOAWAY` is still sent again. nginx retires every connection that way, and doubting it would make ordinary payments unknown.

**Cost.** A POST with no key that an overloaded server honestly refuses ends as unknown.

**Test.** `Http2Partners.AResetLeavesACallUnknownEvenIfItSaysThatItWasRefused`
