# A restored request that computed for long lost its keys

Script: `restore-charges-a-busy-request-twice`

Found by: a tester of the guests' fixes.

**How it showed.** A request computed for 12 s, and then charged. It was backed up meanwhile, and the restored guest charged under another key.

**The cause.** [The longer inheritance](restore-charges-twice.md) counted open requests only if the guest was waiting when its 5 s ended.

**The mend.** The random streams now look at the open requests themselves, wherever the time runs out.

**The test.** `Backups.GiveARequestThatComputesForLongTheBytesThatItDrewInTheOriginal`.

**The cost.** None.
