# Uploads behind a balancer got 429 at once

Script: `balanced-uploads-get-429-at-once`

Found by: a model's outside check of clients.

**How it showed.** Of 1.5 s of uploads, dealt out over three gateways, a fifth got 429. They are promised a wait of 10 s.

**Cause.** Each gateway reads at the whole allowance. The owner had nowhere to keep what came too fast.

**Mend.** `UploadLines` keeps it, with later requests of the same connection. Tokens and routes are checked after the wait. Telling the first gateway to read more slowly would save memory, but needs a new message, and a burst has been given all its turns by then. A call from another guest by name is not kept there. It was thought to get 429, but its gateway repeats it until its timeout: all of 27 calls of 1 MB arrived at 1 MiB/s, in no order, and one after 23 s.

**Test.** `test_uploads_that_are_dealt_out_over_gateways_wait_for_their_turn`, `RelayTest.AnUpload*`, `test_calls_wait_for_the_callees_allowance_of_bytes`. `UploadLines.OpenBug*` shows the 429 beyond 96 MiB.

**Cost.** Up to 96 MiB of a gateway's memory for a guest, and 192 MiB for all. Beyond that an upload gets 429 sooner than 10 s. The owner cannot tell HTTP/2 from pipelining, so a small request waits behind its own connection's uploads in both. What has waited counts as a late input.
