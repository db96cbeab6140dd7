# To read one guest's log gave every guest a file

Script: `stops-leave-the-s3-copy-ever-further-behind`

Found by: a model that aged a cluster by churn.

**How it showed.** In 0.3.0 each stop closed every busy guest's log. Files came faster than they went to S3, and a lost site cost 178 s of payments.

**Cause.** The only way to get one guest's entries into a closed file was a closing of all. The register had since taken the stop's closing away. But each restore still ordered one, and so did each copy to a peer that had missed the end of a stopped guest's log. We found those two by reading.

**Fix.** `ArchiveStore::when_closed()` can close a single guest's log, and then writes no catalog. A round of uploads also no longer lists the whole bucket.

**Test.** `AgedArchive.ToReadOneGuestsLogClosesNoOthers`, `AgedArchive.StopsCostBusyGuestsAtMostAFileEach`, and the later seeds of `Filing.WhatWasConfirmedOutlastsAnyLossOfPower`.
