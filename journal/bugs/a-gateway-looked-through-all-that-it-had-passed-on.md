# A gateway looked through all that it had passed on

Test: `RelayTest.WhatAwaitsAFormerOwnerIsReviewedByGuestAndNotByRequest`. It counts the review's work. No test counts a withdrawal's.

**Who found it.** The author of [the whole fleet's run](../the-whole-fleet-at-its-limit.md), by cutting off a zone under load.

**How it showed.** The fleet served under 5% of its load until the run ended. In the first such run, live gateways were called down 494 times, and 1,925 guests changed their gateway for nothing.

**The cause.** After a zone is lost, many requests arrive at a gateway that does not own their guest, and are passed on. Each withdrawal, and each review for changed owners, looked through all of those that awaited an answer. The two took 88% of a gateway's core thread. So it missed its heartbeats and lost its own guests, and yet more was passed on.

**The fix.** Those requests are indexed for each guest, by their name and by their epoch. The same run then kept 70% of its replies at first, but [did not recover](a-lost-zone-under-load-starts-a-storm.md).
