# An open file let a saved server pay twice

Script: `an-open-file-lets-a-saved-server-pay-twice`

Found by: a tester. It came with commit 40712117, and commit 9f02c04a does not have it.

**How it showed.** A C server saved, closed its file, and went back to its loop. There it opened a file of receipts, and paid ten orders with a look before each. The upgrade succeeded, and all ten were paid twice.

**The cause.** That commit let no look end a save while a newly opened file was open. It took the receipts for part of the save, so the old program's calls left, and the new one repeated them.

**The mend.** That rule is undone. To refuse such an upgrade would have kept the calls in, but not what the old program writes to its files meanwhile.

**The test.** `Listening.NoCallLeavesAfterASaveAndALookThoughAFileIsOpen`.

**The cost.** [A look cuts a C server's save short](a-look-cut-a-c-save-short.md) again, as at 9f02c04a. The undone rule's own tests went with it.
