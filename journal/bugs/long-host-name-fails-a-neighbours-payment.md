# A long host name failed a neighbour's payment

Script: `long-host-name-fails-a-neighbours-payment`

Found by: a model's outside check of the code against outside specifications.

**How it showed.** Another tenant's charged calls got status 0.

**Cause.** An error stayed in OpenSSL's queue, which a thread's sessions share.

**Mend.** `TlsSession::perform` clears the queue before every operation. Names of over 253 characters are refused.

**Test.** `ClientIsolationTest`

**Cost.** One look at the queue for each operation.
