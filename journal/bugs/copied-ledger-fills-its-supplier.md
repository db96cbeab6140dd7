# A ledger that was being copied outgrew its supplier's disk

Script: `rewritten-ledger-stops-all-its-hosts`, with a host killed during the job

Found by: a model that mended [the first half](rewritten-ledger-stops-all-its-hosts.md).

**How it showed.** A job rewrote a ledger of 1,025 MiB while a new replica copied it. On the supplier its pages reached 2,137 MiB, where placement counts 1,537.

**Cause.** The supplier kept the version that was being copied, whatever room that took.

**Mend.** If the file is near its budget and the disk is nearly full too, the supplier lets that version go, and gives only the pages that later versions share. The receiver keeps those, and goes on from a later snapshot.

That alone moved the fault to the receiver, which reached 1,668 MiB on a disk that seemed to have 1,640: it kept the version that its fetch had begun with. Under the same rule it now lets that go. In two runs no file then passed 1,428 MiB.

To let it go on any disk would keep the budget exactly. But a copy that is slower than the job would then never end, even with room to spare.

**Test.** `ColdShelfTest.WhatIsKeptForACopyGoesOnlyIfBothTheFileAndItsDiskAreFull`. The scene on five hosts takes 80 s, and was run by hand.

**Cost.** On such a disk, a repair or an archiver's snapshot may not end until the job slows down. A receiver there that is given up amid a fetch may have to start anew.

**Still open.** While its disk has room, the file still outgrows its budget, and so takes room that was counted for a neighbour. A receiver that falls silent keeps its version for up to 30 s.
