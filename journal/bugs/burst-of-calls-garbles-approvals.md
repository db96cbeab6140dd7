# A burst of calls garbled approvals

Script: `burst-of-calls-garbles-approvals`

Found by: a model's outside check of clients and connectors.

**How it showed.** Guests got 200 with garbage, or the gateway crashed.

**Cause.** A response pointed into its connection. The pool, the next call's turn and the closing of unused connections could each destroy that during its delivery.

**Mend.** Each delivery shares the parser, which owns the bytes. Keeping the connection in another list would have closed only some of those ways.

**Test.** `ClientIsolationTest`

**Cost.** One reference count for each read.
