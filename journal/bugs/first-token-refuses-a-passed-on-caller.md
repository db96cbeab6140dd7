# A first token refused a passed-on caller

Script: `first-token-refuses-a-passed-on-caller`

Found by: a model's check of the mends.

**How it showed.** A few rightful callers got 503 in an upgrade that set a token.

**Cause.** Their gateway heard of the token between reading a request and passing it on.

**Mend.** It passes such a request on without vouching for it, and the guest's gateway checks its header.

**Test.** `WhatWasReadBeforeATokenWasSetIsPassedOnForTheOwnerToCheck`

**Cost.** None.
