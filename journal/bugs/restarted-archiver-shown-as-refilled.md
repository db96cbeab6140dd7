# A restarted archiver was shown as refilled

Found by: one failure of `test_archive_refills.Ledgers` in a whole run of CI.

**How it showed.** An archiver restarted without its file of pages. At most 130 ms later the status said that it was not refilling, so the test emptied its peers, and the guest could not be restored.

**Cause.** The controller dials an archiver again only 250 ms after their link closes, so that word cannot have come from the new process. The status had two ways to say it without having heard it. It showed the earlier process's last answer until the old link was seen to close, which takes 3 s if the machine has lost power. After that it showed the archiver as down and as not refilling. The logs do not tell which of the two the test read, nor why the close was seen late.

**Mend.** An archiver that does not answer is shown as refilling. So is one with peers whose answer is to a question from before its present record in etcd. A controller that has yet to see both the close and the new record still shows the old answer.

**Test.** `ARefilledArchiver` in `tests/unit/controller/core/archiver_status_test.cpp` forces both states. The test of real processes did not fail in 40 runs under stalls of 20 to 300 ms before the mend.
