# One slow request had hundreds of cheap ones refused

Script: `one-report-refuses-cheap-requests`

Found by: a model's check of the mends.

**How it showed.** At 300 requests a second, one of 2.4 s had about 600 others refused. Before [the bound on dear queues](burst-of-dear-requests-shuts-a-guest.md) it was 95.

**Cause.** What that bound held back gathered in one batch, and all of a batch was refused once its oldest request had waited 2 s.

**Mend.** Only those within 64 ms of that limit go with it. About 140 were then refused, which was still more than before the bound. That has since [been removed](dear-queue-refuses-and-reorders.md).

**Test.** `BatchPlacesTest.ThoseWhoHaveHardlyWaitedStayWhenAnOlderOneIsRefused`

**Cost.** A batch that waits is copied every 64 ms.
