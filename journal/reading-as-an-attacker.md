# Reading the code as an attacker

One pass over the admin ports, admission, the client port and outbound calls, as a tenant who wants what is another's.
What was not mended is in [SECURITY.md](../SECURITY.md).

| found | how we knew | now |
| --- | --- | --- |
| Connections were pooled by an origin's text, but allowed by its meaning. `hTTp://IsSuEr` and its thousands of other spellings each got a new connection, so one guest could use up a gateway's descriptors. | Three spellings opened three connections in a test. | A call uses the spelling given at deployment. |
| Tenants that call one issuer shared connections. A server that ignores the body of a `GET` reads it as the next request, and the answer goes to whoever is next. | Two tenants used one connection in a test. The theft itself was not staged. | Each tenant has its own. |
| A call's idempotency key was the guest's id and the call's number. A rebuilt cluster gives out the same ids, so an issuer would answer a new payment with an old approval. | Two guests with one id had one key in a test. | The key is a hash that includes the guest's secret seed. |
| One tenant could take every place in the queue for `status`. | By reading. | Half are kept for the operator. |

Writing down what to do on each alert found one more gap: a divergence was counted, but nothing said on which host.
`tercet status` now does.

I expected to find a way round the list of allowed origins, by `user@host`, a redirect or a `Host` header. All three were already closed.
