# Behind HAProxy, a gateway's death made clients pay twice

Script: `haproxy-refuses-a-paid-stream`. Found by: a tester of the clients.

**How it showed.** With `docs/proxies/haproxy.cfg`, one gateway was killed under 100 charges by HTTP/2 that had no keys. Eight that had been carried out were answered with `REFUSED_STREAM`, which means "not delivered".
Go's client sent them again by itself, and eight cards were charged twice. curl did the same on a kept HTTP/1.1 connection.

**Cause.** When a server is lost, HAProxy 2.6 gave its own error only for the first request of a client's connection, and ended any later one without a word. Every HTTP/2 stream is a later one.
`make clients` missed it, because all its payers have keys.

**Mended.** The configuration passes each request through a local socket to a second frontend, on a connection of its own, where it is a first request. The script now counts eight 504s and no second charge.

**Test.** `test_a_later_request_of_a_connection_gets_504_too` in `make clients`.

**Cost.** One local connection for each request, whose CPU was not measured. The proxy takes 4,096 clients where it took 8,192, since the rest of its connections are for requests under way. **Operators who copied the file must copy it again.**
