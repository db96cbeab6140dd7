# A bank that asked late got no certificate

Script: `bank-that-asks-late-gets-no-certificate`

Found by: a model's outside check of the code against outside specifications.

**How it showed.** A bank that asks after seeing the path refused every call, and served curl.

**Cause.** Renegotiation was off, and so was authentication after TLS 1.3's handshake.

**Mend.** Both are on where a guest has a certificate, once for each request. The stream goes back to its handshake, so that signing stays off the gateway's thread.

**Test.** `cluster.odd_partners`, for TLS 1.3. Python's servers cannot renegotiate, so only the script checks TLS 1.2.

**Cost.** None.
