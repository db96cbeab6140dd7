# A slow download blocked a connection's payments

Script: `slow-download-blocks-a-connections-payments`

Found by: a model's outside check of clients and connectors.

**How it showed.** Over HTTP/2, a payment waited 7 s behind the last 230 kB of a reply.

**Cause.** A reply counted whole towards the 256 KiB until its end.

**Mend.** Only its unsent bytes count.

**Test.** `WhatHasLeftOfAReplyHoldsUpNoRequest`

**Cost.** None.
