# A restore after a refused rebuild began in the first format

Script: `restore-after-a-refused-rebuild-charges-twice`. Found by: a tester of [the mend](lost-etcd-raises-the-format.md) that had caused it. No release had it.

**How it showed.** etcd and two disks were lost, so `tercet rebuild` refused the guest, and its backup was restored. One order was captured twice.

**Cause.** While a rebuild is open and etcd lists no guest, the format is held at 1. The restored guest was born in it, and so lacked format 3's mends of restores.

**Mended.** The format is raised, as far as the registered nodes allow, just before any guest is added.

**Test.** `RebuildOfAnEmptyEtcd.TakesBackTheFormatButStartsNoGuestInAnOldOne` in `unit.controller`. **Cost.** None.
