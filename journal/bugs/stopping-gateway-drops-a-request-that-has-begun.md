# A stopping gateway dropped a request that had begun

Script: `stopping-gateway-drops-a-request-that-has-begun`

Found by: a model's outside check of release 0.3.0.

**How it showed.** A gateway got SIGTERM while half of a payment had come through HAProxy. The client got 504, though the payment was never delivered.

**Cause.** `ServerConnection::wind_down` closed a connection that owed no answer, even amid a request.

**Fix.** If no answer is due that could say `Connection: close`, the connection takes one last request. That covers one that is partly read, one that is still in the kernel or awaits its turn, and a client that has only just connected. The request has 1 s to begin and 5 s to end, and otherwise gets 503 with `Retry-After`. The gateway stays for it.

**Test.** `DrainingLetsARequestEndThatHasBegunOrIsAboutTo`, `DrainingRefusesARequestThatDoesNotEndAndClosesASilentClient`, `cluster.leaving`

**Cost.** A client that sends half a request makes a gateway's stop up to 5 s longer. The stay for replies is still at most 62 s, whatever a guest's `--reply-timeout` is.
